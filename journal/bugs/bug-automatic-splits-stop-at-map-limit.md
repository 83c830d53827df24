# Automatic splits stop at 1,024 entries of a map

**Found by** a comparison of the documented limits with the promise that hot shards split, by a model. Open.

**Symptom.** A hot shard is not split while its database's map has 1,023 or more shards. Sealed ones count until retention passes them, so about 340 splits
with their merges in one window reach that. `shard split` is not limited.

**Cause.** `LoadBalancer::split_shard` bounds the map, because one etcd value holds all of it with its placements, and every route repeats it.

**Why it is open.** A higher bound only moves the limit towards etcd's limit of a request, at which the record could no longer change and failovers would stop.
Pausing automatic merges while the map has many sealed shards would delay it for a hot spot that returns, but not for one that moves on.
A fix needs the sealed shards outside the record and the route, which changes both formats. No attempt was made.

**Test.** `test_hot_shard_splits_in_a_map_with_sealed_shards` in `tests/faults/test_availability_limits.py` is expected to fail. With two shards fewer it passes.
