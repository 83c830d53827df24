# A recovery adopted a pointer copy of replaced log entries

Found by an independent test of these fixes, by a model.

## How it showed

All disks of a log returned to a snapshot, and etcd was recovered. The log grew again, and a second recovery preceded the next backup. Reads then failed permanently, as the position of the shard was not in the log.

## Cause

The recovery compared the index of a copy with the end of the log, but not its epoch.

## Fix

A recovery removes the copies that are beyond the end of the log, before new entries can take their indexes. That costs one DELETE each.
Comparing epochs would need every epoch of each log in the log servers' reports, which have only the last.

## Test

`tests/faults/test_stale_pointer_copy.py`.
