# A secondary that was ahead of the last log replica served no page

Found by an independent test of these fixes, by a model.

## How it showed

A log follower lags. The other two log servers, a shard's primary and the controllers then fail, as on two of three machines with all roles.
The warm replica has every committed entry, but refuses each page with `needs the verification results of its primary`. It served them before
the [second fix of lagging replicas](bug-isolated-replica-misses-quarantine.md#second-fix).

## Cause

A log replica refuses a subscriber that is ahead of its commit position, so the stream never becomes live. `is_lagging_secondary` treats each
secondary without a live stream as lagging.

## Fix

After such a refusal, the secondary does not count as lagging [for 1 s](bug-secondary-stays-exempt-from-lag-check.md). One that reaches no log replica still does.

## Test

`tests/faults/test_secondary_ahead_of_log_replica.py`.

## Cost

A secondary that is cut off together with a lagging log replica serves without its primary's results, as it does with a current one.
