# A worker that has not uploaded yet stops ingesting in a long outage of etcd

**Found by** an independent test of these fixes, by a model.

**Symptom.** A shard server starts, and etcd stops before its first upload. Once 45% of its disk is full, reads of acknowledged LSNs time out until etcd returns. Nothing is lost.

**Cause.** [Uploading without a publication](bug-long-etcd-outage-stops-ingest.md) needs `HistoryGuard::authorize_upload`, whose first call needs etcd. A shard without a
writer term cannot name its objects either.

**Fix.** None yet, and none was tried. A worker could get that authorization at its start, at the price of a read of the cluster's backup by each worker.

**Test.** `test_worker_without_an_upload_ingests_through_the_outage`, expected to fail.
