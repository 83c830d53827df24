# A later disk of one node stopped a restored cluster

Found by an independent test of these fixes, by a model.

## How it showed

etcd, the store and the log disks returned to a copy of the stopped cluster, and a controller kept its directory. Nodes refused the store, also after that directory was erased.

## Cause

The worker records its missing marker in etcd, and every node then requires it.

## Fix

The refusal is right: the store is an outdated copy, and only the operator knows that this is intended. The message now names
`metadata recover --force`. The original test expected a start after the directory was erased, which would discard the only evidence of a wrong copy.

## Test

`tests/faults/test_cold_restore.py`.

## Cost

None.
