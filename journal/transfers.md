# Transfers to and from an object store with latency

## Problem

With 20 to 50 ms for each request and 90 MB/s for each connection, data that was only in the store moved at 7 to 37 MB/s, a worker served 1,400 cold reads a second, and one stalled GET delayed a read by 5 s.
Every job waited for one request after another. A worker had 64 ranged reads and 32 other requests, first come, first served, and one thread of the process carried them all, with those to etcd.

## Decisions

| Part | Choice | Rejected |
|---|---|---|
| Admission | One [`IoScheduler`](io-scheduler.md) in the S3 client, with a window of 64 to 256 MiB. A request counts as 512 KiB to 4 MiB. It replaces both semaphores | Counting true sizes: one layer of 256 MiB would close the window, although it has one connection. A first window of 16 MiB admits only four uploads, and long transfers give no sample that could enlarge it |
| A stalled read | A second request after three times the mean duration for its size. 20 successes earn one | A fixed 2 s, as Amazon suggests, is most of a read's 5 s. Without a budget, a slow store would get twice the requests |
| Scans and copies | The scanner requests up to 32 ranges of 2 MiB ahead, as far as the index shows selected keys, into the disk cache | A window in memory for each scanner: a merge has dozens |
| PostgreSQL's scans, and restores | They arrive as point reads. A miss after at least four present chunks requests as many bytes ahead as that run has. It needs no state, and adds nothing to a hit | A cursor for each reader: one scan is spread over shards, connections and batches |
| A read across two chunks | It joins both fetches, or takes one part from the disk. No chunk is requested twice | |
| Large layers | Parts of 32 MiB, 8 at a time, streamed from the file | Overlapping whole files with the merge pins 256 MiB of disk for each. I first left multipart uploads out, because a crash leaves parts that no listing shows; the PUTs were then 6 s of a merge's 14 s |
| Removal | `DeleteObjects` for 1,000 names, after one check of the markers | |
| Threads | A connection stays on one of up to 8 threads, and etcd has its own | Any thread for any request: libcurl detaches a finished transfer from its connection after the response has been delivered |

Peers get no read-ahead; [their links have an owner of their own](link-priority.md).

## Results

The model and the machine are those of [the confirmations](confirming-uploads-together.md#results). The machine's load was about five times its cores, so the runs without latency are slow too. One run each, unless two are given.

| Measure | Before | After | After, without latency |
|---|---|---|---|
| Copy to new replicas from an empty cache, fetched MB/s | 9 to 13 | 144 to 164 in three runs, for up to three replicas at once | 108, for one |
| Merge of 512 MiB, MB/s | 22 to 23 | 26 and 39 without parts, and 32 with them | 43 |
| Sequential scan of 180 MB in PostgreSQL | 20 to 37 MB/s | 69 and 112 MB/s | 430 MB/s |
| Its fetched bytes for each byte of the table | 1.6 to 2 | 0.8 and 1.0 | 0.9 |
| Restore of 220 MB | 33 to 36 MB/s | 23 and 60 MB/s | 135 MB/s |
| 20,000 reads of 128 KiB from the store, in the simulator | 1,400/s on the model | Above 5,000/s | |
| A read behind a request that stalls for 5 s, in the simulator | 5 s on the model | Below 0.25 s | |
| One branch of 8 shards; the last of 20 | 5 s; 55 s | 3.8 s; 14 s | |

The merge was bound by CPU here, so these runs do not show what the parts gain. The slower restore had 1.1 requests in progress on average, and its cause was not found. A scan starts again from one chunk in each file
and stripe, which is most of what separates it from the run without latency.

The branches gain from the shorter confirmation, and from choosing their branch points before they wait for the family's lock, so that two flushes of the parent serve all 20.
After a takeover, the first round of each idle database has separate permits. With 600 of them in the simulator, a busy database's retention passes a new LSN after 10 s; on the model it stood still for 88 s before.

## What went wrong

- The first read-ahead moved its end with every read, and so sent requests of 270 KB. With an aligned end they have 2 MB.
- libcurl 7.88 sorts `x-amz-server-side-encryption` after `x-amz-server-side-encryption-aws-kms-key-id` when it signs, and MinIO refused every write with a KMS key. `net/aws_signature` now signs.
- Sharing chunks changed when the reads of an outage fail, which exposed a gap in `ReadCanceller`: when its stalled reads timed out together, it took their successors for an overload for a second, and clients delayed cached reads.
  Its test had passed because each new read happened to join a fetch that was about to fail.
- `PlannedStopWaitsUntilRestartedSecondariesHaveCaughtUp` had passed without testing its subject. Its secondary had a long tail, so the hand-over ended at its limit of 6 s. It now has a short one, and checks the duration.

## What is left

- A flush, a merge and a restore on an idle machine have not been timed, and Amazon S3 itself has not been tried. [The archive has been timed](first-timed-runs-of-version-9.md#archive-of-one-log).
- A copy takes its layers one after another, with three round trips for each. A restarted primary with an empty disk copies nothing ahead of its reads.
- The family's lock still covers the upload of a branch's manifests, and a creation waits for two backups in sequence.
- Each idle database still costs about 20 requests after a takeover. `database usage` still lists every object, and collection still runs inside the round of retention.
- The request rate has one pacer for a worker, not one for each prefix.
