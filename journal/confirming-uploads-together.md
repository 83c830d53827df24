# Confirming uploads together

## Problem

On a store with S3's latency (20 to 50 ms for each request, 90 MB/s for each connection), one log archived at most 112 MB/s, and nine requests of ten carried no data.
An upload held one of a worker's 8 slots for about 0.9 s, of which its PUT took under 0.2 s. The rest were eleven requests in sequence: a check of the markers, a receipt with its listing and removal,
the worker's next marker with two checks, and a second listing.

## Safety argument

The checks protect against two faults ([identity](store-identity.md)).

- **A foreign server** answers any single request. It lacks the identity object.
- **An outdated copy** replaces the store at some time T. It was made at a time C before T, and has the identity object.

An upload is *confirmed* by a round that starts after its PUT has returned. A round does this once for all such uploads of the worker:

1. It writes the worker's next marker M.
2. It looks up the worker's previous marker and the markers that etcd names, and then M.
3. At any time after step 1, it looks up each uploaded object. On S3 that is a listing which must also show a new receipt.

The claim is unchanged: a confirmed object is in the store that the worker accepts from then on.

| Case | Why the claim holds |
|---|---|
| A foreign server got the PUT | Only a server with the identity object can create the receipt, and one response shows the receipt and the object. That proves the same for every other key of that response, so one receipt serves a whole page |
| T is before step 1 | Every request of the round reaches the copy. Step 2 shows that it has the earlier confirmed uploads, and step 3 shows that it has this one |
| T is after step 1, and C is too | M was written after the PUT returned, so the copy has the object |
| T is after step 1, and C is before | The copy lacks M. Either step 2 fails, and nothing is confirmed, or the worker requires M from then on and refuses the copy |

No case depends on the time between the PUT and its round, on the number of uploads in a round, or on the order of steps 2 and 3. So steps 2 and 3 run concurrently, and the receipt's listing
is the only lookup; before, one listing preceded the marker and a second one followed it. Step 2 keeps its internal order, which protects against a store that is replaced and then put back.

Nothing may rely on an upload before its confirmation:

- `put`, `put_file` and `link_file` still return only after it, so publications, backups and removals have not changed.
- The archiver is the only caller of `put_unconfirmed`. It advances the archived index only over confirmed objects without a gap. Trims, releases and retention all start from that index or from a read-back.
- The check *before* each upload and removal, which protects the objects of another cluster, is unchanged.

One interval grows. After the read-back of a trim, each replica writes a marker for which the trim does not wait ([why](bugs/bug-nodes-on-two-copies-of-the-store.md)). These are now at least 1 s apart,
so a replica that crashes within about 1 s of a trim can lack it, against about 0.2 s on S3 before. That matters only if the uploader's disk is lost too, and etcd has recorded no marker since the upload.

## Options

| Option | Result |
|---|---|
| More slots (24 for a log, no limit for the worker) | 175 MB/s, at the same price and without a bound on memory. It does not help with many logs |
| Confirm with a HEAD of the object | Not safe: the foreign server that got the PUT can answer it |
| Take an earlier confirmed object of the listing as the receipt | Not safe: a diverted upload that was repeated is in both stores |
| One receipt for a worker's whole round | Impossible: a listing shows one range of keys. So a round has one for each directory |
| **One round for concurrent uploads, and memory that is released after the PUT** | Chosen |

## Results

The store is a model on loopback: 20 to 50 ms, 1% of requests at 100 to 300 ms, 0.1% at up to 1 s. The cluster had four cores of a busy machine, so the counts are worth more than the rates. One run each;
"before" is release 0.4.0, measured earlier on that machine. All changes of this entry were measured together, except where a row names one.

| Measure | Before | After |
|---|---|---|
| Requests for each upload, when one worker flushes 64 shards to MinIO | About 6 | 2.0 to 2.1 in four runs |
| One log of 120 MB/s with 8 shards: requests and price for each GB | 1,900; $0.004 | 1,036; $0.0019 |
| The same at 237 MB/s, where the four cores were saturated | | 623; $0.0013 |
| Archived at those rates | 90 to 117 MB/s | 119 and 220 MB/s |
| In the simulator, at 1/256 of the sizes and the bandwidth: one log of 400 MB/s | Not run | The journal levels off at 1.7 times its target |
| The same with 50 logs of 100 MB/s in all | On the model, it grew by 20 to 30% of the log | It levels off at 1.7 times its target |
| The same: writes and listings for each GB of one log, with the cluster's markers but few publications | | 126, which is $0.0006 |
| Journal writes with one slow tail beside a busy log, over those without it (the copy of only the released segment) | 1.3 to 1.8 on the model, with 100 tails | 1.12 |

Of the remaining $0.0019, about two thirds are publications: a layer, a manifest and a pointer copy go one after another, so each has a round of its own.

[On an idle machine](first-timed-runs-of-version-9.md#archive-of-one-log), one log archived 384 to 395 MB/s, against 52 to 120 before.

## The archive and the cleaner

- **Memory is held until the PUT returns,** and is counted in bytes: those of 8 whole objects, as before. So hundreds of small tails upload at once. This replaces the 6 slots of a log, the 8 of a worker, the
  limit of 32 uploads in one call, and the mutex for which other callers waited.
- **While uploads overlap, their confirmations pause** for five times the last one's duration, up to 750 ms. A directory store therefore hardly pauses, and one on the journal's disk never does, since appends wait for its progress.
- **Overdue segments are cleaned together,** up to 64. A release that needs a request took about 0.5 s for 8 MiB, whatever the concurrency inside it. A batch grows with the backlog, so the journal stays within
  the log rate times that latency of its target.
- **A tail is copied once in each pass.** The cleaner copied it from its start for each segment. Replay keys entries by index, so their order in the journal does not matter.

**Eight objects were too few.** The simulator's test of 400 MB/s, which compresses nothing, ran for only 30 s, and hid a deficit. After 120 s the journal had 5.9 times its target size, and was still growing.
With twice the read-backs it had 1.9 times, with twice the uploads 2.4 times, and with both 1.7 times. Both now have 16 objects if the worker has 4 GiB of memory.
Part of that growth was an error of the model, which sent listings at 1/256 of the bandwidth too. Without it, four seeds reached 2.2 to 3.6 times in 80 s with 8 objects, and 1.5 times with 16.

**The 1.7 times of 50 logs were no wait for the store,** as I had assumed. The cleaner counted the checkpoint that follows each trim as a copy, and enlarged the journal to make such copies rarer, which it cannot. It no longer counts them.

**A wrong first version.** Followers asked the leader to read a whole batch back. At 300 ms for each request that exceeded their timeout of 5 s, and each then read the objects itself: four GETs for each object.
`SlowObjectStoreReceivesEachEntryOnce` found it. Asking for 8 objects at a time did not cure it: the leader took its mutex again for each object that it had already read, behind its own next batch. It now passes them all at once.

## What is left

- Publications and flushes: see [the next step](requests-follow-bytes.md).
- Each round reads etcd's markers twice. The wait for another worker's claim now grows with the store's latency; its effect on the number of markers was not measured.
- Uploads of different databases share a marker, but not a receipt.
