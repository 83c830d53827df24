# An FSM key of a copied database fails with `LSN too old` after the loss of its image

Found by `StorageModelTest.LostObjectsGiveNoWrongValue`. The run had branches, which were suspected first and had no part in it.

## Cause

A lost range prevents the materialization of a database copy. Retention then keeps the source's pieces, and images only the copy's dependent keys.
When such an image was lost with its duplicate, the read went through the copy barrier to a version of the source that needs expired history.
Both the read's check of the quarantine and the repair's search for lost images looked only at a key's own pieces, of which it had none.

## Fix

A read of a dependent key checks the lost images at any copy barrier, and fails with `corruption`. A repair keeps the lost ranges of
dependent images if a prepared copy is not materialized. Stores without a quarantine have no additional work on a read.

## Test

`ImageRepairTest.LostImageOfUnmaterializedCopyQuarantinesItsDependentKey`.

## The rebuild of a manifest

It had the same gap: if the source was dropped before the retention LSN, the search for lost images saw no piece, and the copy's key failed with `LSN too old` for good, without a finding.
The search now also reads each source just before its copy. Counting every unmaterialized copy as a loss, as a layer's repair does, would have quarantined
copies whose source has no FSM piece, because a rebuilt manifest has no later materialization. The test is `RebuiltManifestQuarantinesTheCopyOfADroppedDependentKey`.
