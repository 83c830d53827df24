# An FSM read got `corruption` while a manifest was being repaired

Found by [the promise check under load](../promise-check.md#after-the-last-fix-of-version-8), in 1 of 16 million reads. Fixed. The check of evidence that caused it is not in any release.

## How it showed

Bits of stored objects were flipped, and the shard servers lost their disks. A read of an FSM leaf failed with the final error `manifest fails its CRC`, 0.2 s before the repair of that manifest ended.

## Cause

The message lacked the key that a read's error names, so it came from another path. The read asks the shards of the leaf's heap pages for unchecked evidence. That request loaded the manifest directly,
and not through `read_layers`, which waits for a repair and then answers `unavailable`.

## Fix

It uses `read_layers`. The other requests that load a manifest directly are those of sealed shards, whose service turns the error into `unavailable` or a check of each key.

By reading, the same request ends its scan for evidence without an error at a damaged layer, also while that is being repaired. That needs a replay bug to matter, and was not tried.

## Test

`RepairOutcomeTest.CheckOfFsmEvidenceWaitsForTheRepairOfTheManifest` failed with the same message.
