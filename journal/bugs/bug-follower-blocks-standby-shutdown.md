# A standby could not shut down while `wal follow` streamed from it

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

During a bulk insertion on the primary, a fast shutdown of the standby had not ended after 75 s.

## Cause

A WAL sender exits once all that it has sent is confirmed. A standby's WAL can end within a record, and the follower
confirmed only whole records.

## Fix

The WAL sender compares the written position if the flushed one is invalid. When only such a fragment is outstanding, the
follower answers a keepalive with a written position and no flushed one. PostgreSQL then neither releases a commit nor
advances the slot. Reporting the fragment as flushed would let the slot pass WAL that the log lacks.

## Tests

`tests/oracle/test_standby_sources.py`: `test_standby_shuts_down_while_its_wal_ends_within_a_record`.

## Cost

`pg_stat_replication.flush_lsn` is null until the next report.
