# A restart after a split in a store outage makes the right child unreadable

Found by an independent test of the core, by a model.

## How it shows

A shard splits while the object store is down, so the right child's migration waits. Its server then restarts quickly, with its cache. The right child's cached pages
time out at new LSNs from then on. The split alone and the restart alone have no such effect.

## Cause

The migration's target has caught up with the log, but has no manifest. `fail_over_shard` takes it for a ready replica, and promotes it when the source is suspected. The failback
skips a shard with a `leaving_node_name`. The source is now a secondary, which cannot flush and drops its tail. This is the state of
[another bug](bug-degraded-successor-stays-primary.md), reached without a busy log.

## Fix

The fix of that bug ends this migration too. Not promoting such a target would have covered only this trigger. The right child then stays on its parent's server until the
load or the rebalancer moves it.

## Test

`tests/faults/test_restart_after_split_in_store_outage.py`.
