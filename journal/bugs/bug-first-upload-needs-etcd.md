# A worker that has not uploaded yet stops ingesting in a long outage of etcd

**Found by** an independent test of these fixes, by a model.

**Symptom.** A shard server starts, and etcd stops before its first upload. Once 45% of its disk is full, reads of acknowledged LSNs time out until etcd returns. Nothing is lost.

**Cause.** [Uploading without a publication](bug-long-etcd-outage-stops-ingest.md) needs `HistoryGuard::authorize_upload`. The first guess was that its first call needs etcd.
In fact every claim of a writer term did that: the worker's next upload had to compare etcd with the cluster's backup. A claim that failed counted too, so one
shard without a term could block all uploads of its worker for the whole outage, whatever the worker had uploaded before.

**Fix.** Only a successful claim counts, since the term of another is never used. It reads etcd's position before it returns, and starts the comparison at once. If etcd
fails before that ends, an upload compares the backup with the last position that the worker has read. Making the claim wait for the comparison was rejected:
shards would get no term in an outage of the object store, and write their layers twice.

**Test.** `test_worker_without_an_upload_ingests_through_the_outage`.

**Cost.** A read of etcd, a listing and a GET for each claim; concurrent claims share them.

**Limits.** Uploads still wait for etcd if it fails before the comparison has ended and the backup is later than the worker's last read, because a rollback looks the same.
They also wait if it fails before a controller has stored the server's start, which takes about 1 s.
A test in `tests/faults/test_outage_after_server_change.py` extends that second by pausing the controller, and is expected to fail. The first limit has no test.

A test of the first limit would need a hook between the claim of a writer term and the worker's read of etcd's position.
