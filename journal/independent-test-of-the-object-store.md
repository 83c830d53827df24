# Independent test of batched confirmations and S3 transfers

A model that had not written the code tested [the shared confirmation](confirming-uploads-together.md) and [the transfers](transfers.md), on real processes. It found no loss and no wrong answer, and
[one gap in erasure](bugs/bug-minio-keeps-parts-of-deleted-database.md). The stores were MinIO, `s3_model`, a directory, and an S3 mock in memory that can be copied and replaced between any two requests.
The scripts depend on timing and were not kept. Each row ran once unless it gives a count, on an overloaded machine.

## What was tried

Pages were compared with the generated WAL after the shard servers' disks had been erased. The runs with a replaced or foreign store, and with kills of log servers, had journals that recycle after about 20 MiB.

| Fault | Result |
|---|---|
| The mock is copied just before an upload, and the copy replaces it 1 to 45 requests later; 167 times under load, 37 of them with listings of 12 keys a page | The cluster refused 73 copies, and continued once the missing objects were added. It accepted the other 94, and nothing was lost |
| The same with a directory store, 18 times | 13 refused and 5 accepted; nothing was lost |
| An empty foreign store answers 30% of the uploads and 5% of the other requests for 100 s | It received 663 objects. Nothing was lost |
| etcd is killed, the store is copied, and all nodes are killed 0.3 to 2.5 s later. The copy replaces the store, and the leader's disk is erased; 6 times | Every copy was refused |
| A quarter of the archive's uploads are delayed by up to 4 s, and 5% fail. 31 pauses or kills of the leader, or kills of all log servers | `metadata recover` kept every page. After the loss of all disks, `--from-archive` gave the right pages at its LSN |
| One upload of the archive stalls while 20 later ones complete; a branch; then all disks are lost | `--from-archive` reported no gap and gave the right pages, so a recovery across a gap was not reached |
| One busy and 12 slow logs. The store fails for 7 s, and all log servers are killed 0 to 2.5 s after its return; 10 times | Nothing was lost, and no log server reported a warning about its journal |
| A database is deleted while its uploads take up to 20 s | No object remained after 90 s |
| The shard server or MinIO is killed during the multipart upload of a layer of 78 MB | The pages were right. After the shard server's kill, **the parts outlasted the deletion** |
| A fifth of the removals fail, in batches and singly, during collection and the deletion of a parent with over 2,300 objects | Its branch and another database were intact. All data was gone 5 s after the fault ended and the branch was deleted. Four empty receipts of listings stayed in one run; the mock's constant `LastModified` hid their age |
| 20 branches of a parent under load on `s3_model`: undisturbed, with a split, and with a kill of the controller | All 60 had their parent's pages at their LSN, and every commit that was acknowledged before their command |
| 4% of the reads of layers stall for 3 s and 4% fail, under six overlapping cold scans with a small cache | 3,740 batches were right |
| Prefixes on MinIO with spaces, also at both ends, a tab, `+`, `%`, `%20`, non-ASCII characters, and the special characters of XML and the shell | Uploads, listings, reads and batched removals worked. `@` and `?` are refused at the start, as parts of a URL. Object names contain no user's text |
| New program, 0.4.0, new program and 0.4.0 in turn on MinIO, with kills between them, and then 0.4.0's `--from-archive` | Each read and scrubbed what the other had written. These layers were too small for multipart uploads |

**A finding that looked like a loss.** After 3 of the 94 accepted copies, the read-back reported a missing archive object and restored it from the journal. A confirmed object would have refuted the safety argument.
So the last 96 replacements also checked that the archive had no gap 2 s after an accepted copy, and none had. In the one case among them, the object had indexes 1549 to 1553, and the store had 1549 to 1556.
This fits a read-back that had listed the object before its confirmation failed and the upload was repeated with more entries. The cost is a false `corruption_found` after a replacement.

## Reading

- The four cases of the safety argument match `GuardedObjectStore::confirm_pending_uploads` and `WorkerMarkerSeries::advance_marker`. An upload's status is a failure until its lookup sets it, and the archived index stops at the first failure.
- The delay of a trim's marker matters less than the argument says. Any marker after the copy refuses it, and a delay follows only another marker. So the copy, the upload, the trim and the crash must all fall within about that second.
- The signature agrees with "Create a signed AWS API request" in Amazon's IAM guide: every query is sorted and encoded once, an empty parameter has its `=`, and `host` and all `x-amz-` headers are signed.
  The signer relies on its callers for the order and the encoding. The page on S3's own rules was not found; MinIO accepted them.

## Changed tests

| Test | Judgment |
|---|---|
| `PlannedStopWaitsUntilRestartedSecondariesHaveCaughtUp` | Stricter: it keeps both assertions and bounds the duration. No longer covered: a hand-over that reaches its limit |
| `PackedIndexFaultTest.EntriesSurviveTruncationsRepairsAndRestartsDuringAStoreOutage` | As strict: it flips the same bits while the second segment exists, and otherwise those of another segment. It did not check before either that the bit is in a needed entry |
| `ConcurrentColdReadsFetchEachChunkOnce` | Stricter: once the objects' bytes instead of four times |
| `test_upload_takes_at_most_three_requests` | Unchanged, but no longer expected to fail |
| `RecoverySafetyTest` | Its assertions are unchanged. It waits for the registrations first |

## Not tried

Amazon S3, TLS to the store, versioned buckets, KMS, sources of credentials, a power loss, a compute, sanitizers, and more than one worker for each server.
