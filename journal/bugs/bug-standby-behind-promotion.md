# A standby that had not followed a promotion counted as diverged

Suspected from the code in an independent test of the connectors, by a model, and then reproduced. Fixed.

## How it showed

The log was on timeline 2, and the source was a standby on timeline 1 with part of a record beyond the log's end. `wal
follow` exited with `diverged history`.

## Cause

Only a lower LSN showed that a standby was behind.

## Fix

An older timeline does too, and the follower retries.

## Tests

`tests/oracle/test_standby_sources.py`: `test_follow_waits_for_a_standby_that_has_not_followed_the_promotion`.

## Cost

A standby that can never follow gives warnings instead of an exit, once the follower has streamed.
