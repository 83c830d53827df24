# A controller that was paused across a recovery deleted recovered layers

Found by an independent test of the operator's tools, by a model.

## How it showed

The active controller was paused just before it stored a database's backup for a collection. etcd was lost, and recovered at another
address, from the previous backup. The controller then resumed without any etcd. It stored its backup, and deleted the manifest and
layers to which the recovery had just returned the shard. Their log was released, so reads failed with `corruption`.

## Cause

`store_cluster` checks etcd again after its upload, but `store_database` checked it only before. So the collector relied on a backup that
a recovery may not have seen. If the new etcd had the former address, the controller exited first, in three of three runs. That is a race.

## Fix

After the upload, `store_database` checks that the cluster's backup is still of its generation. A recovery advances that backup before it
reads those of the databases, so either it finds the new one, or the controller deletes nothing. That covers the release of the log and purges too.
Confirming the term would not suffice, because the former etcd can still be running. The first version also read etcd, and
creations then timed out in a test that drops its replies.

A recovery that [keeps later publications](bug-archive-is-only-copy-of-tail.md#a-recovery-undid-the-flush) also prevents the case of the test.
The check is needed if such a publication has lost an object, which has no test.

## Cost

One more listing for each backup of a database.

## Test

`tests/faults/test_paused_controller_in_recovery.py`.
