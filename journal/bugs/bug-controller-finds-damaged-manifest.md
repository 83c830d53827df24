# A damaged manifest that the controller found was not repaired

## How it showed

An independent check of histories under faults, by a model, found it in 0.2.0. With one bit flipped in the manifest of a sealed
shard, long leases, the release of the log and collection failed until the next scrub, up to a day later. The primary had the
manifest in memory.

## Cause

The backup returned the error, and told no shard.

## Fix

The controller asks the primary for its copy, with the request that replicas use for a repair. A primary that gets this request
replaces its manifest. The backup waits up to 3 s for the new pointer and tries again. A failed collection does the same, and a
merge checks the manifests before it starts. Starting a scrub would read all layers of the database. The cost is one read of each
manifest for a merge.

## Tests

`test_manifest_that_the_controller_cannot_read_is_repaired`.
