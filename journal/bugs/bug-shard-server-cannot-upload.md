# A shard server that could read from S3, but not upload, kept its shards

**Found by** an independent test of the core, by a model.

**Symptom.** One server's large packets to S3 were dropped, as with a wrong MTU. Its ingest paused at 45% of its disk, and reads at the commit LSN timed out while healthy
servers were idle.

**Cause.** Each failed upload started `DependencyMonitor`'s probe, but that only read the store's empty identity object.

**Fix.** The probe also uploads and removes 32 KiB. A full store does not count, because no other server would do better. Counting failed uploads without a probe was
rejected: a server without shards uploads nothing, so it would seem healthy again and get them back.

**Test.** `test_shard_leaves_server_that_cannot_upload`.

**Cost.** Two more requests for each probe. While a store refuses everybody's writes, primaries can move to servers that have not tried one yet.
