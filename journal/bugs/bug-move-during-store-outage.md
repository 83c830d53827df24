# A move during an outage of the object store removed the only replica that could serve

Found by an independent test of the cluster's history, by a model. Fixed.

## How it showed

MinIO was killed while the primary had all layers cached. After `shard split` or `shard migrate`, reads worked for 20 s and then
timed out until the store returned. `shard migrate` exited with status 0.

## Cause

A secondary catches up with the log without loading its manifest. After `warm_up_timeout`, `wait_until_replicas_ready` took that for
ready. `CacheWarmer` also ignored a failed prefetch and declared the replica warm.

## Fix

The warmer repeats a prefetch that fails with a transient error. A replica that is not warm answers the controller's poll with
`kUnavailable` while it lacks its manifest, its last prefetch has failed, or its worker is [degraded](bug-degraded-shard-server.md).
Drains, rebalancing and merges use the same poll. A field in `ShardStatus` would be plainer, but released clients decode that message.
Without `warm_up_timeout`, a shard that is slow to copy could never move.

## Tests and cost

`test_move_keeps_the_replica_with_cached_layers` in `tests/faults/test_store_outages.py`. A move waits for the store, and is abandoned
after `--catch-up-timeout`, or when both servers are degraded and a third is not. `shard migrate` stops waiting with an error
that names the target. A prefetch that takes over 20 s and has not failed yet still loses its source, so an outage that begins
then finds an incomplete cache.
