# A compaction deleted cached layers before their replacement was published

**Found by** a model, during the fix of [the sequential failback](bug-shards-fail-back-sequentially.md). Fixed.

**Symptom.** A shard compacted just before or during an outage of the object store, and its server then restarted. Reads of pages that had been cached failed until the store returned.
Nothing was lost.

**Cause.** `StoreState::release_layers` deleted the local copies of a compaction's inputs at once. The restarted shard opens the published manifest, which still names them.

**Fix.** The store keeps a reference to the replaced files until their edit is published. If a rewind, a demotion or a detachment discards the edit instead,
they are deleted only if a loaded manifest omits them. Inputs that were never published are still deleted at once, because they count against the limit of unpublished bytes.

**Cost.** The inputs occupy the cache for one more publication. They stay evictable, so a full cache can still lose them.

**Test.** `test_restart_in_an_outage_serves_layers_whose_rewrite_is_unpublished`.

## Second fix

Reads also failed without a restart. During an outage, a compaction wrote its output into a full cache, evicted the layers that reads needed, and then waited for its upload.
Before a write that needs an eviction, a compaction now requires an answer from the object store. `SmallCacheTest.CompactionEvictsNoLayerDuringAnOutage` shows it.
It costs one request for each such write.

Flushes and the merges of unpublished layers still evict during an outage, because ingest would stop otherwise. So does a compaction just before an outage: a cache cannot keep more than its size.
`SmallCacheTest.FlushEvictsNoLayerDuringAnOutage` is the expected failure for flushes.
