# Checking all evidence under one verified LSN

## Problem

A review by a model found that the verifier discarded images beyond a queue of 16,384. With `wal_log_hints`, one scan of 20,000 pages after a checkpoint
discarded 3,618. A page that its WAL contradicted then stayed readable for good, and `scrub`, `audit` and `verify` succeeded. At 256 checks a second,
any database with more than about 2 MB/s of images filled that queue.

These were all the places that dropped evidence:

| Where | What | Now |
|---|---|---|
| A primary's queue | Images beyond 16,384 for each worker | Checked |
| A secondary's, or one in a catch-up | Images beyond 262,144 | Checked |
| Ingest | Verification images after a key's first 256 deltas in a layer | Checked |
| Ingest | Images of a writer with digests, which were only sampled | Checked |
| The verifier and each merge | Suspects beyond 1,024 | No limit |
| A merge | A key's second gap in the digests, even if a truncation had caused the first | Each gap without a barrier |
| Retention | Versions in a damaged layer | Waits for the repair, or until the block is given up as lost |
| An upgrade | What the earlier release had dropped; for 0.2.0, unless a scrub preceded the next compaction | One scan of the unexpired layers |
| Scrub | The queue, and the log that a closed or restarted shard had not ingested | Checked before it succeeds |

## Options

| Option | Outcome |
|---|---|
| A queue without a limit | Not built. At 120 MB/s of images it grows by 15,000 entries a second, and every manifest repeats it |
| Slow the writer while the queue is full | Not built. It puts random reads of old pages, and so outages of the object store, on the path of a commit |
| Only a cursor, and a scan of each layer | Not built. A slow database flushes once an hour, so its evidence would wait as long. A read could no longer check the evidence against its copies or FSM slots first |
| A cursor as the only durable state; an index in memory, and a scan for what that lacks | Chosen |

The manifest stores the verified LSN, and each layer its last LSN with evidence, so a log without images is never scanned. Ingest indexes each image.
The index is a cache: beyond 65,536 entries for each worker, a flush drops its stored part and extends the range of the scan. The
rest is bounded by the write buffer. The same scan serves a restart, a failover, a child, a merged shard and an upgrade. It resumes at a stripe hash after
a failure, even if a compaction has replaced its layer.

Retention prepares only verified LSNs, and compaction drops nothing above the prepared LSN, so compaction needs no rule of its own. An image that replaces
a delta has been compared with that delta's evidence. For the same reason the pointer's `prepared_lsn` is a lower bound of the cursor, which spares an upgraded idle shard its scan.

[I had rejected a cursor](bugs/bug-split-child-misses-quarantine.md) because a read could not tell whether its key is affected. It can, for its own key: only a read below the last
unscanned evidence looks up the key's next image, so a read at a recent LSN pays one comparison.

## Cost

CPU time of one shard server with one worker and no polling, on 4 cores of a VM with a load average of 80 to 135, in alternating runs. Wall times and
latencies mean nothing there, so I did not measure the read p99. The layers were in the kernel's cache.

pgbench at scale 20 with `wal_log_hints` and 8 checkpoints: 775 MB of WAL with 90,527 images that are evidence (`bench/image_verification_cost.py`).

| Program | Checks | Event loop, s | Other threads, s | Verified after the append, s |
|---|---|---|---|---|
| Release 0.2.1 | 1,935 to 2,339 | 1.25, 1.18, 1.28 | 2.46, 2.22, 2.43 | Never |
| The rate clears the backlog in 0.5 s | 90,527 | 2.93, 2.78, 2.86 | 3.00, 2.84, 2.88 | 2.3, 2.8, 3.1 |
| In 0.1 s (chosen) | 90,527 | 2.59, 2.88, 2.53 | 3.10, 3.60, 3.08 | 0.3, 0.3, 1.1 |

A check costs about 15 µs on the loop and 8 µs on the pool, which is 0.21 and 0.11 cores at 120 MB/s of such WAL. I expected the index to matter. In a profile, the largest
parts of the loop's addition were instead `preadv2`, LZ4 and copies: a check is one cache miss for the previous version, and a second one if the image has been flushed. The shorter backlog probably
gains by avoiding that second read. Replay and comparison run on the pool. The point reads can leave the loop only with those of the read path, since the index and disk caches
belong to one worker. With data beyond the kernel's cache, each image also costs a device read; I did not measure that.

`main.toml` has digests and no images. Scaled to a fifth, for 12 s, with the split: 0.596, 0.600 and 0.523 cores before, and 0.617, 0.595 and 0.653 after, with no wrong or failed read.
The median ratio is 1.04, and three pairs on that machine cannot separate it from noise.

## Tests

`RandomEvidenceTest` plants wrong pages, never reads them, and requires each failure after random restarts, failovers, outages and retention. 400 seeds pass, and 25 are in the suite.
With a publisher that stores the flushed position as the verified LSN, all 25 fail. `VerifiedLsnTest` covers splits, merges and damage, and
`tests/faults/test_evidence_backlog.py` real WAL.

## What remains

- Reads of a database copy and of an FSM leaf [wait for the scan](bugs/bug-fsm-slot-of-failed-version.md#third-fix-evidence-that-is-still-queued).
- A check whose previous version is lost or quarantined is impossible, and the cursor passes it. That version is not served.
- Digests stay sampled. Every read checks those of the records that it replays, and merges check their links. The remaining case is a read between a dropped piece and a next record in
  another layer. Closing it takes one replay for each key of each layer; I did not build that, since stock WAL has no digests.

## Independent test

By a model that had not written the code, on real processes with altered stock WAL. Nothing was discarded, and there was no false finding.

- Unchecked evidence was reported after a failover, a merge, a recovery of the metadata, the loss of all layers, the loss of all manifests, and a pause of the primary (`tests/faults/test_evidence_handover.py`).
- So was evidence after 70,000 images, which exceed the index.
- Release 0.2.1 ingested and published a wrong page whose evidence followed 20,000 images. After the upgrade, the first read refused it, and `scrub` listed it.
- Healthy WAL with GIN, hash and BRIN indexes, truncations by vacuum, `VACUUM FULL`, a database copy and `wal_consistency_checking` passed 5,913 checks through a split, a merge, four kills and a window of 6 s. Retention reached the end.
- Two FSM tests of `test_unchecked_evidence.py` relied on a backlog that no longer delays the verifier. They now hold it.

A second model reproduced and fixed two suspicions from that reading:

- `scrub` trusted that a live stream is at the log's end, and succeeded directly after a partition without the newest entries. It now waits for the commit LSN that the leader reports,
  at one request for each primary and pass. The simulator reproduces it (`UndetectedOutageTest`); two attempts with real processes and dropped packets did not.
- After an upgrade the scan started at `prepared_lsn`, so a wrong page between the retention LSN and that was served (`EvidenceBetweenRetentionLsnAndPreparedLsnIsChecked`, which edits the pointer).
  It now starts at the lower of the two. A restart can repeat the checks of that range.
