# A third shard's quarantine aborted the merge of two healthy shards

Found by an independent test of the core, by a model.

## How it showed

One shard has over 200 quarantine entries. The merge of two other shards on its worker rewrites both, and is then aborted with `shard_id=1 has quarantined keys`, which is false.

## Cause

`MergeCoordinator::check_quarantine` lists the entries of the whole database on the parent's worker, and takes a truncated listing for a quarantine of the parent.

## Fix

The listing of one database has at least one entry of each shard that has any. A shard's ID in the request would have changed a message that
released commands send.

## Test

`tests/faults/test_merge_beside_quarantine.py`.

## Cost

None.
