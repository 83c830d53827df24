# Queued reads exhaust a shard server's memory

Found by an independent stress test, by a model. Unreleased work after 0.2.0 had met the second cause below.

## How it showed

One of two shard servers of 256 MiB is killed at the start of a 20 s outage of S3, under 4 MB/s of log, 100 page reads/s and 50 FSM
reads/s. The other had 158 MiB when the outage ended, and over 1,536 MiB 6 s later. With 200 FSM reads/s it reached 12,253 MiB, and without
any 726 MiB. With erased caches and 2,000 reads/s during an outage, a server of 128 MiB reached 11,298 MiB.

## Causes

1. Layers that are flushed in an outage have no images, so chains are long. A read's first attempt is meant to stop after 1,024 pieces, or
   4,096 for an FSM key, but the limit reached the layers only if it was *below* 1,024. Each waiting read thus extracted the whole chain
   from all layers, before the lock that serializes the readers of a key. A profile had 890 MB of pieces and 200 MB of blocks.
2. Nothing limited the reads in progress. A slot of the scheduler expires after 2 ms, and a read that waits holds 5 KB of coroutine frames.

## Fix

| Option | Outcome |
|---|---|
| Pass the limit to the layers | Done. By calculation it is not enough: 4,096 pieces, times the layers, times thousands of reads |
| A semaphore around every gathering of a chain | Rejected: reads that wait for the object store would hold all permits, and block those of cached layers |
| Fewer reads while memory is short | Tried in the unreleased work: 150 to 137 MiB of 128. It misses the chains of flushes, merges and images |
| **Charge the bytes as they are read** | Chosen |

`ChainBudget` has an eighth of the worker's reserve. A first attempt charges its blocks and pieces. After a refusal it frees them, and is
repeated in short steps under one of four permits. Half of the budget is only for chains up to 128 KiB. The bases of images and the replays of
heap pages use the same budget. A permit expires after 1 s, so that four stalled fetches do not block all long chains.

A worker also limits its running requests, to 2,048 at 256 MiB. The error for the excess matters. After `overloaded` a client holds back its cached
reads too, and `unavailable` for a request makes it avoid the replica. Once the oldest reads or all fetches have stalled, the server therefore
answers `unavailable` for each key. A database has at most 80 FSM requests in progress on a worker ([why](bug-slow-recovery-after-overload.md)).

The scenario then peaked at 227 MiB, and at 226 without FSM reads.

## What remains open

Twelve more runs followed, up to six at once on four cores. All but the first also had the urgent FSM images of the [unreleased work](../unreleased-work.md#open),
which showed no clear gain and were not kept.

- **The bound of 307 MiB does not always hold on a starved server.** Nine runs peaked at up to 227 MiB, and three at 274, 287 and 332.
  No profile was taken. The likely holders are finished chains: those of 80 FSM requests that wait for other shards, and the batches of heap pages. Keeping a chain's
  charge until its replay is the next thing to try. The test of real processes is therefore expected to fail now and then.
- Up to 2,597 reads failed in the runs that recovered, probably because the outage and the catch-up together outlast their 30 s.
- **In the first run, two thirds of the reads still failed 70 s after the outage,** at the same rate as during it. The server stayed at 182 MiB, so the shards
  that had failed over probably never began to catch up. Its logs were not kept, it did not recur, and the cause is unknown.

### With the allocator's settings for small budgets

After [that change](bug-excess-appends-exceed-memory-budget.md), 25 runs, up to six at once on four cores, peaked at 0.78 to 0.88 times the budget, which is where
purges start. Seven heap profiles had at most 132 MB live, so the earlier peaks may have been the allocator's. That is not proven, and finished chains are
still not charged, so the test keeps its marker.

In 3 of the 16 runs that lasted so long, reads still failed 60 to 70 s after the outage, at 6, 9 and 38 of 150 a second. The machine's load average was about 170 on 32 cores. None
failed at the outage's rate, and their errors were not recorded. In a run that recovered after about 30 s, the first errors were `overloaded` from the queue of FSM
reads. A slow recovery of those on a starved server is therefore the likeliest cause. The test now also expects that no read fails from 31 s after the outage on.

### With smaller batches of chains

A profile had 19 MiB of long chains among 115 live. [Later changes](bug-excess-appends-exceed-memory-budget.md#second-fix) bound the batches of heap pages, but not the
chains of FSM requests. Up to six runs shared five cores, at load averages of 150 to 220:

| Version | Complete runs | Peaks | Runs whose reads still failed 31 s after the outage |
|---|---|---|---|
| Before | 8 | 0.79 to 1.02 | 0 |
| Smaller batches and merge steps, and charged FSM windows, at all times | 20 | 0.67 to 0.87 | 5 |
| The same only while memory is short (kept) | 3 | 0.76 to 0.88 | 1 |

Each batch waits for the starved thread pool, which probably explains the second row. Three runs neither show the bound nor exclude a slower recovery, so the test keeps its marker.
In three further runs, MinIO was not ready within 60 s of its pause.

### Deterministic tests

The test of real processes passed or failed by the machine's load, so it could show neither a fix nor a regression. It now only requires a peak of at most 1.2 times the budget, and passed 20 of 20 runs at a load average of about 250, 8 of them with the fix below.

- **The excess of memory did not recur.** With 128 MiB and 1,000 FSM reads/s, four runs on a loaded machine peaked at 0.98 to 1.12. It is now [a suspected bug](../suspected-bugs.md).
- **The failed reads reproduce in the simulator.** A server with the cost model carries 2.5 MB/s of log and 150 FSM reads/s with a p99 of 7 ms. After a restart in an outage of 20 s, it answers
  45 reads/s with a p99 of 3.4 s, still 70 s later. In the 9 s from 31 s after the outage, three seeds failed 383 to 943 reads, and a run without the fault none. At 1 MB/s and 50 reads/s it recovers at once.
  `OverloadTest.FsmReadsRecoverAfterARestartInAnOutageOfTheStore` shows it.

## FSM images that never caught up

A log of each read's phases showed that 80% of the loop replayed the pieces of one FSM leaf, about 4,000 for each read. A read that has waited in a queue is below the shard's position, so its result is not cached,
and it starts from the leaf's last image. Those images lagged for two reasons:

1. Each read of a long chain requested one more image, at the current position. The builder worked through these in order, 17 to 88 pieces apart, more slowly than they arrived.
2. It built one image of a key at a time. Each waits for several iterations of the loop, which the long reads stretched to 0.2 to 0.5 s, while the log needed six images a second.

Now a read requests an image only if its key has none pending, and four images of a key are built concurrently. One run of each variant, in the 31 s after the outage:

| Variant | Result |
|---|---|
| Neither change | 10 to 60 reads/s of 150 at the end |
| Only the first | 359 failed reads, and about 30 reads/s at the end |
| Only the second, with 8 images | Over 3,000 failed reads |
| **Both, with 4 images** | No failed read, and 150 reads/s from the fourth second |
| Both, with 8 or 16 images | No failed read, and 150 reads/s after 19 and 24 s |

The runs differ from the first append on, so the last two rows do not show that 4 is better. While the builder lags, an image replays up to four times as many pieces, and holds them in memory.
On real processes, [two runs](../unexplained-stalls.md#attempts-to-reproduce-them) failed FSM reads before this fix, and two after it failed none.

## Cost and limits

- At most four long chains of a worker are gathered at once, plus four for each second that those take. In an outage, a long chain of local layers can
  wait behind others that need the object store, if it is of an FSM key or [no hedge](bug-slow-reads-after-overload-with-branch.md#fix) can start.
- One chain is still held whole, and a finished chain is not charged while it waits for its replay.
- The effect on the speed of cold reads was not measured.

## Tests

`tests/faults/test_queued_reads.py`, `ChainBudgetTest`, `EmptyChainBudgetTest`, `ReadLimitTest` and `UncachedReadTest`.
