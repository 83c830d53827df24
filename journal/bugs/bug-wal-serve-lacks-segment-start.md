# wal serve lacks the start of the current segment

**Found by** an independent test of the compute, by a model.

**Symptom.** A standby or `pg_receivewal` cannot connect while the start of its WAL segment has left the retention window.

**Cause.** These clients request whole segments. The log releases archive objects regardless of segment boundaries.

**Fix.** The log of a database with a base backup is released only up to the start of the segment with the retention LSN. It keeps at most one segment more.
Empty pages in place of the released ones would have given `pg_receivewal` a segment with a silent gap, and a lease of `wal serve` protects nothing before its start.
A segment whose start an earlier release has removed stays unavailable until the next one begins.

**Test.** `tests/compute/test_released_log.py`.

**Second reading, by a model.** Both changed tests are as strict. The slot's test still has a released segment start, through a hook. The server's test now also requires the first message's LSN, the release of the
earlier segment, and the survival of this one.
