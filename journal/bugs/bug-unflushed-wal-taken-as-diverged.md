# `wal follow` took unflushed WAL for a diverged history

Found by an independent test of the clients and connectors, by a model.

## How it shows

Directly after `wal append` of a running primary with `synchronous_commit=off`, `wal follow` exited with `diverged history` in 9 of 15 runs.

## Cause

`wal append` reads WAL that is written, but `IDENTIFY_SYSTEM` reports only what is flushed. `check_source` took that for the end of the WAL.

## Fix

If a primary with the right identifier and timelines is behind the log, the follower first waits for its flush, for up to three times `wal_writer_delay` plus 5 s.
All checks then run as before, including that of the last record. Retrying without a limit would hide a primary that has really lost that WAL.

## Test and cost

`tests/oracle/test_unflushed_source_wal.py`. Such a primary was refused 5.6 s later, by default; [a later fix](bug-flush-wait-ignores-hibernation.md) has extended the wait.
