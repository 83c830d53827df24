# A shard server whose disk blocked kept its shards

**Found by** an independent test of the core, by a model.

**Symptom.** After `fsfreeze` of one shard server's disk and more log than its write buffer holds, reads at the commit LSN timed out. With `EIO` instead, the shard moved.

**Cause.** `DependencyMonitor` counted only completed failures.

**Fix.** The disk cache records when each local read and write started. One that is 2 s old starts the probes, and a probe that does not end within 3 s makes the
worker unhealthy, as a failed one does. A periodic probe was rejected because it would write on idle servers.

**Test.** `test_shard_leaves_server_with_stalled_disk`.

**Cost.** One list node for each local read or write. A disk that stalls for 5 s can lose its primaries.
