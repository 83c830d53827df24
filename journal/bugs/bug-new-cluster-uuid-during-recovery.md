# A node could create a new cluster UUID during a recovery

Found by the cluster simulator, seed 9,872 of 353180f.

## How it showed

A shard server with an empty disk started as a recovery began. It stored another `cluster_uuid`, and refused to start from
then on.

## Cause

The node read the term before the recovery erased it, and so skipped the comparison with the object store. It then found no
`cluster` key, and created one. The later comparison is skipped for a known name if the store takes over 1 s. The directed
test confirmed this cause, which had come from reading.

## Fix

The store is compared after the key has been found absent, before one is created. A registration also requires that the key
is unchanged.

## Tests

`RecoverySafetyTest.EmptyDiskGetsNoNewClusterUuidWhileRecoveryErasesEtcd` erases the keys before each of the node's first
eight reads in turn.

## Cost

None.
