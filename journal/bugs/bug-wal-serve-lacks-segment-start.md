# wal serve lacks the start of the current segment

**Found by** an independent test of the compute, by a model.

**Symptom.** A standby or `pg_receivewal` cannot connect while the start of its WAL segment has left the retention window.

**Cause.** These clients request whole segments. The log releases archive objects regardless of segment boundaries.

**Test.** `tests/compute/test_released_log.py`.
