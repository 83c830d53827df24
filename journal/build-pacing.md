# The pace of the cache's builds

## Problem

On an idle machine, `larger_than_memory.toml` failed 56,405 reads at 24 MB/s, and its first 10 s had reads of 8 s. The failures named the hot shard, and ended when
the [cache of newest versions](newest-version-cache.md) had its stripes. The one disk was saturated at about 1 GB/s, so the plan was to make all background I/O yield to reads.

## Cause

The worker that failed reads was the one whose builds were slowest. Without the cache, the hot shard's misses take more than its event loop. A build of one stripe had
75 to 90 steps, each with a read of 128 KiB, a call to the thread pool and a write. Each of those waits for an iteration of that loop, which takes milliseconds while 192 misses are in progress.
So the overload slowed its own remedy, while the other workers, which failed nothing, built at full speed and filled the device's queue.

Slowing every build would have prolonged the overload. [An earlier attempt](delta-runs.md#rejected) did that.

## Design

| State of the worker | Builds |
|---|---|
| Misses queue, or take 8,000 device reads a second that the cache would save; or a move waits | Accelerated: the layer that has supplied most of the stripe is read 1 MiB at a time, and nothing pauses. A stripe takes 23 steps |
| Otherwise | Paced: the I/O of one step is in progress at a time, and is followed by a pause of three times its duration, at most 50 ms |

The pause needs no threshold of latency, so a slow device and a saturated one are treated alike: either is left to other I/O three quarters of the time.
Catch-ups are not paced and go to the front of the queue, which paced builds now keep long.

## Simulated overload

The machine at hand had a load average above 100, which starves the thread pool: there, builds ran at one stripe a second with or without any change.
So these are runs of the simulator (`X_HOT=15 count_storage_work` of commit 0f0606b6, which has the switches). One worker of 128 MiB has the hot shard's 1 GiB, 46 MB/s and 7,800 reads/s in an open loop.
The disk takes 1.5 to 4.5 ms and has no limit of bandwidth, so it shows none of the pacing's gain. The loop has 2.5 times the costs of `cost_model.cc`.

The rows are seconds 3 to 6, the worst of each run. No run failed a read. Each is one seed, and a small change of the trace can double a p99.

| Variant | Stripes built a second | Log, MB/s | Read p99, ms | In seconds 6 to 9 |
|---|---|---|---|---|
| Before | 4.3 | 12 | 1,547 | 2,200 |
| Large reads for the largest layers (rejected) | 8.0 | 14 | 724 | 15 |
| **Chosen** | 21 | 30 | 118 | 7 |
| Acceleration alone, without pacing | 14 | 17 | 953 | 7 |
| Also a second read after each short one (rejected: 5% fewer steps) | 21 | 29 | 136 | 7 |
| That, and six builds at a time (rejected: twice the memory) | 21 | 36 | 96 | 7 |

With 3.5 times the costs, the p99 of all 15 s was 796 ms before, 150 ms after, and 170 ms with six builds.
I cannot explain why the run without pacing was worse. It had 11 refusals of the chain budget a second, against 1.

## Idle machine

`larger_than_memory.toml --seed 90417`, one run each on one VM with 32 vCPUs and one disk, with at most 0.03 cores of steal. Both are one build of the trial, whose pace was still that of each store.
Times are in ms. **The targets of 120 MB/s and 20 ms are still missed.**

| Builds | Log, MB/s | Read p50; p99; longest | Split read p99 | Split | Failed reads | Blocks for a miss | Write amplification | p99 of a bare server beside it |
|---|---|---|---|---|---|---|---|---|
| As before | 19 | 5.6; 17,039; 17,643 | 15,991 | 17,600 | 0 | 2.8 | 12.5 | 19 |
| Paced and accelerated | 40 | 2.5; 377; 998 | 508 | 1,900 | 0 | 3.5 | 4.9 | 38 |

The first run failed no read, so this pair shows the end of the long waits, not of failures. The write amplification is lower because fewer stripes were built by the end: 3.3 GB against 8.0.
In the second run the log fell to 3 to 24 MB/s for 14 s after the split, and a read of the cache took 11 ms on average. I did not trace that; the children's new replicas build their own stripes then.

## Wrong guesses

- **The largest layer has most of a stripe.** The preload fills relations in order, so each stripe is in one of several equal layers. Builds kept 64 steps. A build now counts the bytes that it has read.
- **Each store has its own pace.** Found by reading: the paced builds of one store would hold the worker's three permits, for which the accelerated ones of another store wait.

## Earlier changes, each alone

In the same simulated overload, seconds 3 to 6. [delta-runs.md](delta-runs.md#other-changes) had no figure for these.

| Change | With it | Without it | Verdict |
|---|---|---|---|
| A miss of a long chain requests an image | 29 MB/s, p99 136 ms, 38 long chains a second | 16 MB/s, 1,181 ms, 69 | Kept. It was also better in two other pairs. Without an overload it saves 4 to 8% of the replayed pieces, and 1% of the blocks |
| Waits for a lock or permit count in the miss queue (12 s with a disk of 8 ms) | p99 16 ms | 1,019 ms | Kept |
| Six writers of runs (seconds 6 to 9) | 46 MB/s | 45 MB/s with one, which writes half as fast | Kept. With a disk of 8 ms: 27.2 against 26.5 MB/s |
| Pending runs above their budget slow the writer | | The same trace | Not shown: no run exceeded the budget |

The image requests had exposed a wrong page. A second reading of the fix found it complete: a job sorts its LSNs before it uses the first and the last, and only `run_rounds` can disorder them, when it puts a busy key's LSNs back.
A rewind can cause that too, so the sort is needed without those requests. `ImageBuilderTest` now reproduces it, and fails without the sort.

## The device's bytes in the steady state

`storage_read_bytes_total` now counts reads by cause. These are bytes for each byte of log in `count_storage_work`, for one shard of `larger_than_memory_steady.toml` at a quarter of its size, rates and memory,
as ranges over four periods of 100 s. There is no warm replica, and retention's budget of 1,000 reads a second is not scaled, which overstates the first row.

| Purpose | Read | Written |
|---|---|---|
| Retention's replays of heap pages for the FSM, with a few bases for images (`point` and `batch`) | 5.5 to 15 | |
| Rewrites of the cache's runs | 1.9 to 2.7 | 2.1 to 2.6 |
| Merges | 0.7 to 3.1 | 0.6 to 2.5 |
| Flushes | | 0.68 |
| The check after each upload | 1.3 to 3.2 | |
| Read-backs | 0.7 to 2.4 | |
| Misses that the cache serves | 1.0 to 1.3 | |

**The target of 4 for the write amplification is missed, and I cut none of these.** On an idle machine, after the builds, flushes wrote 0.67, merges 0.6 and the caches of both replicas 4.1.
These options were estimated, not built:

| Option | Estimate |
|---|---|
| Give a warm replica's pending memory to the primary | 7% fewer writes of the cache |
| Lend the index cache's memory to pending runs | 25% fewer, but replays and merges then miss that cache |
| zstd for runs | 20% fewer, at five times the cost of decoding a miss |
| Replay heap pages from the cache | Little: most of them are below the LSN of their base run |
| [Resolve the FSM's expired entries when they are read](long-run-collapse.md#what-remains) | Removes the first row, but changes what a layer stores |
| One read for the check and the read-back, where the store shares the disk | Saves a tenth of the reads, but not with S3, and the read-back would no longer precede the deletion closely |

## Not done

- `larger_than_memory_steady.toml` has not run on an idle machine with paced builds, nor ever for its ten minutes. Before them, 170 s held 30 MB/s with a split read p99 of 2.5 ms, 2.3 blocks for a miss and a write amplification of 6.4.
  Slower builds will raise the blocks for a miss of such a run.
- Merges, uploads, read-backs and rewrites of runs are not paced by the device's latency, and that latency causes no write pressure until misses queue.
- The two changes for secondaries in [delta-runs.md](delta-runs.md#other-changes), and the precedence of catch-ups, are not measured alone.
- `test_reverted_cluster_uses_no_file_of_its_abandoned_history` once waited 60 s in vain for the cache to serve its table, at a load average above 110. The next 33 runs passed. The cause is [below](#independent-test).

## Independent test

By a model that did not write the code, at a load average of 110 to 180. It found no wrong answer.

**The timeout of the reverted cluster's test came from the test's own `verify`.** Each attempt ran it, and its misses requested about 900 stripes of the catalogs. A store queues 256 builds and drops further requests,
so the table's stripes competed with all of those, at the pace of the disk. The test now waits for the table first, with other pages in each attempt, and runs `verify` afterwards.

| Condition | Former test | Present test |
|---|---|---|
| 2 cores, with 6 busy loops and 4 concurrent runs | 4 of 4 passed, in one attempt | |
| 30 ms added to the I/O of each paced step | 4 of 4 passed, after waits of up to 30 s | 2 of 2 passed |
| 200 ms added | **3 of 3 timed out** after 21 or 22 attempts | 3 of 3 passed |
| Files without a marker are adopted (planted) | | Both cases fail, with a wrong chain |

A starved CPU was the wrong guess. The page cache did contribute: in one of three probes, one of the five pages stayed in it through 14 runs of `verify`.
The disk's latency in the original failure is unknown, so this is a reproduction of its symptom.

The following runs of `bench` had 128 MiB for each one-worker server, `direct-io`, 4 MB/s of log and Zipf exponent 0.5. In 50 s each had a split, a kill, a graceful restart and three moves.
The moves began with the first builds. Each is one run, and 54e35782 ran the same workload with another seed. No scrub afterwards had a finding.

| Run | Checked reads | Wrong | Failed | Peak memory over budget | 54e35782: failed; memory |
|---|---|---|---|---|---|
| 384 MiB on 3 servers, 3,100 reads/s, and 20 of VM and FSM pages | 172,126 | 0 | 27 | 0.98 | 28; 0.91 |
| 640 MiB on 2 servers, up to 12,000 reads/s, no FSM pages | 311,918 | 0 | 0 | 1.01 | 0; 1.05 |
| The first without FSM pages, with `force.storage.newest_cache` | 114,908 | 0 | 48,249 | 1.08 | 42,764; 1.16 |

- In the second run, the servers were at 0.78 to 0.89 of their budget when their builds ended, and reached the peaks later. No metric says whether builds are accelerated; those of the moves are by the code.
  One move there was refused with `conflict`, because its target had just been killed.
- The failures of the first run are timeouts of 30 s. The five that the report names are FSM reads, and only the classes with such reads took above 1.3 s. The previous version has them too. They were not traced, and have no test.
- The third run's hook flushes at 1 MiB and reads each chain twice. Both versions fell behind the log before the first fault, so it checks only the answers. One publication there was refused for a missing `.images` object,
  around a move away from that server. Probably the successor had collected it; that was not traced.
