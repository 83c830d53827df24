# The S3 requests of an upload grow with the number of workers

**Found by** a review of the object store, by a model.

**Symptom.** 32 shards flush once to MinIO, through a counting proxy that adds 30 ms to each request. One run each, on a loaded machine:

| Workers | Uploads (PUT) | COPY | LIST | GET | DELETE | Requests for each upload | Cluster markers | etcd requests |
|---|---|---|---|---|---|---|---|---|
| 2 | 96 | 159 | 206 | 256 | 160 | 9.1 | 10 | 253 |
| 32 | 98 | 725 | 467 | 1,866 | 818 | 40.6 | 261 | 1,827 |

The target is three. With 32 workers, markers continue for 13.9 s after the last upload.

**Cause.** An upload takes five requests without any marker: the PUT, the COPY, LIST and DELETE of its receipt, and the LIST of `check_object_exists`.
`GuardedObjectStore::advance_marker` then repeats until that worker wins a compare-and-swap on one etcd key, so the attempts grow quadratically.

**First thoughts.** A worker could accept another worker's later marker. That needs a proof that the marker was written to a store that had this
worker's upload; `advance_store_marker` checks only the caller's own. A backoff after a conflict would lengthen the time in which only the uploader refuses an older copy.

## Fix of the growth

Etcd must soon have a marker that was written after the upload, to the upload's store. Who writes it does not matter.

- **After the upload.** An advance reads its predecessor from etcd before it writes. So of the markers that etcd gets after an upload, the first may predate it, but the second cannot. The worker counts the changes
  that it observes, not sequence numbers, which jump after a recovery. No clock is involved.
- **To that store.** The worker then finds its own marker and that second one, in the order in which an advance does. Only a store that is replaced twice within those requests passes wrongly, as before.
- **Without a herd.** That bounds the attempts at two, but all waiting workers would make both. So a worker first claims the recorded marker in `pagestore/marker-claim`, and the others poll etcd. The claim
  excludes nobody: a worker advances anyway after 1 s, and a program that does not know it is only wasteful.

The same scenario again, one run each, on a loaded machine:

| Workers | Program | S3 requests for each upload | Of those, PUT, COPY and LIST | Cluster markers | Last marker after the last upload | etcd requests |
|---|---|---|---|---|---|---|
| 2 | Before | 8.9 | 4.7 | 9 | 1.0 s | 231 |
| 2 | After | 8.9 | 4.7 | 8 | 1.9 s | 282 |
| 32 | Before | 36.0 | 11.8 | 217 | 7.8 s | 1,582 |
| 32 | After | 16.2 | 5.2 | 8 | 1.7 s | 1,979 |

The last marker is now often a redundant one, of a worker that cannot know that the previous marker covers it. The simulator requires a copy to be refused 1 s after an upload, at any phase of another's advance.
The claim and the acceptance were not measured separately. My first version polled every 200 ms and read the claim each time, which took 2,919 etcd requests. It also stored the claim as plain text, and `NoEtcdRecordIsReplaced` objected.
In the simulator, which has no receipts, one upload takes 14 calls alone, 14.5 with 2 workers, 10.5 with 32 and 10.1 with 224. Two workers share checks among their 16 shards each, which is why they need fewer requests above.

**Tests.** `ConcurrentUploadTest`. Two of its cases fail, as they should, in a build that accepts the first marker and skips the worker's own. The case that sweeps the phases of another advance does not detect that.

**Cost.** One more etcd transaction and read for each marker. If the claimant stops, the next marker is up to 1.3 s later.

## The target of three is not met

An upload that shares nothing needs the PUT, three requests for its receipt, four for the worker's marker and the lookup, and the checks around them. Each closes a loss that a test reproduces:
[a foreign server](bug-upload-to-foreign-s3-server.md), or [a copy that replaces the store](bug-nodes-on-two-copies-of-the-store.md). I found no way to three that keeps them.
`SlowDatabaseTest` counts 323 calls without its markers, so its limit of 250 with every request counted is not restored either. Not built: one receipt for all concurrent uploads under a prefix, and a HEAD in place of the last listing.
`test_upload_takes_at_most_three_requests` in `tests/faults/test_s3_request_rates.py` is expected to fail. It counts only the requests of one worker with 64 shards, which are about 6 for each upload.

[Concurrent uploads now share their confirmation](../confirming-uploads-together.md), and that test passes with about 2. A single upload still has all of these requests but the last listing.

## Independent test

No violation was found by reading `await_covering_marker`, nor in 150 simulated rounds in which a copy replaced the store under 1 to 8 uploading workers: each of the 86 copies that lacked an acknowledged upload was refused.
In 150 further rounds, etcd had a marker that an older copy lacks at most 918 ms after the upload. `CopyThatLacksAnAcknowledgedUploadIsRefusedUnderLoad` repeats the first experiment.
