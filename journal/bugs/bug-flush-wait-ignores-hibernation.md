# `wal follow` reports a diverged history while the source's WAL writer hibernates

Found by an independent test of these fixes, by a model. It remains from [a fixed bug](bug-unflushed-wal-taken-as-diverged.md).

## How it shows

A primary with `wal_writer_delay=1s` has been idle for 80 s. An open transaction then writes more than `wal_buffers`, and `wal append` reads that WAL.
`wal follow` exits after 8 s with `diverged history`, in 4 of 6 runs.

## Cause

`wait_for_source_flush` waits three times `wal_writer_delay` plus 5 s. That bound holds only for a commit, which wakes the WAL writer. After 50 idle cycles,
the WAL writer sleeps for 25 times the delay, which exceeds the timeout if the delay is above 227 ms. The default is 200 ms.

## Fix

The follower waits for 28 times the delay plus 5 s.

## Test and cost

`test_follow_waits_for_a_hibernating_wal_writer` in `tests/oracle/test_unflushed_source_wal.py` pauses the WAL writer, to avoid the idle period. The case with
a real hibernation has passed once too. A primary that has really lost the WAL is refused after 10.6 s instead of 5.6 s by default, and after 285 s with the highest delay.
