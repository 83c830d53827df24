# A compaction deletes cached layers before their replacement is published

**Found by** a model, during the fix of [the sequential failback](bug-shards-fail-back-sequentially.md). Open.

**Symptom.** A shard compacts just before or during an outage of the object store, and its server then restarts. Reads of pages that were cached fail until the store returns.
Nothing is lost.

**Cause.** `StoreState::release_layers` deletes the local copies of a compaction's inputs at once. The restarted shard opens the published manifest, which still names them.

**Fix.** None was tried. The publisher could hold the files of the last published manifest, which would stay evictable. It must release them when the shard unloads or is demoted.

**Test.** `test_restart_in_an_outage_serves_layers_whose_rewrite_is_unpublished`, expected to fail.
