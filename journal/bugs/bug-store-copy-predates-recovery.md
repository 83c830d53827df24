# A copy of the store from before a recovery could not be recovered

Found by an independent test of these fixes, by a model.

## How it showed

After such a copy was restored, log servers refused the etcd of `metadata recover --force`, also in a second run. Erasing etcd before the second run helped.

## Cause

The generation is derived from the store alone, so it repeats one that the nodes have seen. A second run continues the same recovery.

## Fix

A recovery begins above the generations of both the store and etcd. If etcd is lost too, only the nodes' disks know the generation. They refuse the first
recovery, which has advanced the store's, so erasing etcd and running the command again still helps. The runbook says so.

## Test

`tests/faults/test_store_copy_before_recovery.py`.

## Cost

None.
