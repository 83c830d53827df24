# A recovery chose a stale backup after etcd was copied key by key

Found by an independent test of the operator's tools, by a model.

## How it showed

All keys were copied to a new etcd while the nodes were stopped. The cluster ran normally, and retention advanced. A later
`metadata recover` succeeded from the backup of before the copy. The log after it was released, and the collector deleted the
newer layers.

## Cause

Backups of a database were ordered by the etcd revisions in their names, and a copy restarts those. The new backup sorted
below the old one, which was kept, and the save still succeeded.

## Fix

The name now has the controller's term and transaction count. These are values in etcd, so a copy keeps them. A `t` before
them sorts above every name of release 0.2.0, so the first save after the upgrade also replaces a stale backup that is
already there. A save fails if a higher name exists. "Unchanged since the last save" compares content, since revisions can
repeat. Objects with other names under these prefixes are ignored; one that sorted last used to fail every backup.

Refusing a copied etcd was the other option. It would turn a harmless move into a recovery, and would not help clusters that
have been moved already.

Nodes that run during such a copy order their routes by revision, and would ignore new ones. A node now exits if the term's
revision falls, and works after its restart.

## Tests

`tests/faults/test_recovery_sources.py` (the copy, stray objects);
`RecoverySafetyTest.RunningNodesStopOnACopyOfEtcdWithLowerRevisions`.

The change shifted the simulator's random sequence, and three cases of `OverloadTest` failed. Their reference was the p99 of
5 s. Fourteen such windows without any overload gave 0.83 to 1.45 ms, a wider range than the factor of 1.5 that they allow.
A reference of 20 s raised the threshold, and was taken back. The unchanged tests pass after the fixes of the recovery from overload,
but their margin is still small.

## Cost

A new form of name. Release 0.2.0 would not replace such a backup, so there is no downgrade.
