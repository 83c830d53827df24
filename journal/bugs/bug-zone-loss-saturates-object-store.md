# Reads fail after the loss of a zone if the object store cannot carry them

Found in a run on 48 servers, by a model. Open; no fix was attempted.

## How it shows

At 100,000 reads/s, 14% failed. In the simulator, each remaining server can fetch 10 ranges a second and takes over 83 reads a second. From 10 to 15 s after
the loss, 486 of 2,500 reads miss their deadline of 2 s.

## Cause

A shard below 500 reads/s has no warm replica, so its new primary starts with an empty disk. Many such shards together sent 33,000 reads/s to the object store.

## Options

A second disk copy of each active shard's layers in another zone, which doubles the disks. Or choose warm replicas by the reads of a whole zone, against a stated
capacity of the object store.

## Tests

`ReadCapacityTest.ReadsContinueAfterLossOfZoneWithSlowObjectStore` expects the failure. The simulated store has no limit of throughput, so the test limits concurrent fetches.
