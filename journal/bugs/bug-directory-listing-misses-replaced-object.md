# A directory's listing could miss an object and its replacement

**Found by** reading, after one failure of `test_foreign_etcd_is_refused_and_current_etcd_is_kept` in 48 runs, whose output was lost.
That this was its cause is an inference. It was also found by an independent test of the durability and mount fixes, by a model:
a node exited during `metadata recover` with "the object store has no backup under metadata/cluster/", because all nodes replace that
backup at once. A preloaded `stat` with a random delay of up to 255 ms reproduced it in 3 of 3 runs.

**Cause.** The store reads a directory and then the size of each file, and skips a file that is gone. If the controller replaced its
backup in between, the listing was empty, as for a new cluster.

**Fix.** An empty scan that has skipped such a file is repeated. The first attempt repeated every empty listing of backups ten times,
on S3 too, and exceeded the request limit of `SlowDatabaseTest`.

**Test.** `DirectoryListingTest`. No cost.
