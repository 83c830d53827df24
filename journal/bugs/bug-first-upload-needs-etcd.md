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

## Second fix

Uploads still waited if etcd failed before that comparison had ended and the backup was later than the worker's last read, or before a controller had stored the server's start.
The first check excludes a rolled-back etcd, and the second an outdated copy of the store. Both protect publications and the release of the log, and an upload that only frees the disk causes neither.

Such an upload is now *provisional*: it needs the store's identity and known markers, but no authorization, and it writes no marker. With a marker, a server on a copy would make the cluster refuse the original.
The manifest's upload is checked as before. After it, the publisher looks up each provisional object, and the shard ingests its log again if one is missing.
The wait for the record of the start also ends once etcd fails, and occurs at most every 10 minutes, because provisional uploads follow only a failed publication.

| Rejected option | Problem |
|---|---|
| Refuse a claim until both checks have passed | Every first flush waits for the store, and a claim during its outage still stays unchecked |
| Exempt only the layers without a term | A shard that has claimed one still stops |

**Tests.** `test_server_with_an_unrecorded_start_ingests_without_etcd`, `test_shard_with_an_unchecked_claim_ingests_without_etcd` and `FlusherTest.NothingIsPublishedThatAProvisionalUploadHasLost`.

**Cost.** One more lookup for each provisional file. A server on an outdated copy can leave unreferenced layers there. The archive uploads of a log server with an unrecorded start still wait, because its journal drops what they store.
