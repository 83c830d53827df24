# Failed reads on data larger than memory

## Problem

With partitions, the [cache of newest versions](newest-version-cache.md) and the new merge policy, `larger_than_memory.toml` held 27 of 120 MB/s
on an idle machine, and 100,965 reads failed. **The rate is still missed.** This entry covers the failures, and ranks what limits the rate.
[delta-runs.md](delta-runs.md) continues it.

The runs below have half of that workload: two servers of 256 MiB, four shards, 60 MB/s and 10,000 reads/s, half of both on one shard, for 20 s with a split.
They shared 12 cores and the disk with other jobs, at load averages of 40 to 125. The collapse depends on that load, so the table proves no gain by
itself. The evidence is in temporary counters and timers around each wait.

## Causes

1. **A refusal by the chain budget was nearly a failure.** A worker of 128 MiB has 4 MiB for chains above 128 KiB. A warm page has too few deltas in any one flush
   for an image, so its chain reaches 1,000 to 1,500 pieces in 30 blocks. In a collapse the budget refused 560 to 680 reads a second, and the server's permits
   finished 10 to 15, each in 0.3 to 0.4 s. About 700 reads waited, most behind another read of their page. They filled the limit of 1,024 running reads, so
   other reads were cancelled and the client throttled itself. That kept the miss queue short, so in two runs the writer was slowed only a fifth of the time.
2. **Queued misses had the priority of background work.** The queue yielded through a timer after 16 turns, behind every scan of a stripe or a merge.
   Its head waited 63 to 75% of the time for that, and 2% for the device.
3. **The cache turned write pressure off,** which required three device reads for a miss. Found by reading.

## Changes

| Change | Its own effect |
|---|---|
| A. The miss queue yields as foreground work | Not shown: a yield took 3.6 to 8.2 ms before and 3.4 to 6.6 ms after, and over 20 ms in a collapse with either |
| B. Queued misses slow the writer of a cached store at any block count | Not measured alone |
| C. The rounds of a step grow up to 8 times, not twice, where layers have few pieces | No collapse in its one run, so no comparable count |
| D. Readers of a locked, uncached page skip their first attempt, and need no permit once it is cached. Steps yield as foreground work | In single runs, permits a second: 10 to 78 before, 1 to 5 after. Refusals: up to 14, and up to 0.5 |

| Version | GiB | Log, MB/s | Failed reads of 200,000 | Read p99, s |
|---|---|---|---|---|
| a11b5e12, without the three features | 3 | 11.9 | 42,286 | 10.1 |
| fbadd4a1, before | 3 | 9.1 | 87,703 | 6.0 |
| Before | 2 | 19.1 | 0 | 0.59 |
| Before | 2.5 | 10.3 | 0 | 6.0 |
| 128 turns between yields (rejected) | 2.5 | 6.0 | 72,847 | 30 |
| A and B | 2.5 | | Collapsed to 5,500 reads/s; interrupted | |
| A to C | 2.5 | 28.5 | 0 | 0.21 |
| A to D | 2.5 | 19.9 | 0 | 0.19 |
| Before, at a load average near 40 | 2.5 | 39.2 | 0 | 0.089 |
| A to D, directly afterwards | 2.5 | 39.2 | 0 | 0.097 |

The last two rows are the only pair under equal conditions: outside a collapse, the changes gain nothing.
`main.toml --scale 0.25 --duration 15` wrote nothing to the cache.

Costs: a step can read up to seven times the layers of its earlier rounds in vain, and hold their blocks. A read of an uncached page can wait for a long read of
another version of it. A database with a copy barrier keeps the first attempts.

## Wrong guesses

- I took cause 2 for the collapse. Runs without it collapsed too, and only then did I count the reads that waited outside the miss queue.
- The failures are not new: the version without the three features also collapsed.

## What limits the rate, in order

1. **The cache's writers cannot follow the log, and nothing slows it for them.** At 14 to 28 MB/s of pieces for a server, up to 3.5 tasks waited for pending memory, and 0.3 to 1.3
   absorptions a second were dropped. Each drop leaves all stripes of the store behind, and only 5 to 25 catch up in a second. Up to 1,190 misses a second then read 4 to 5 blocks of
   layers too. A write of a stripe takes 0.1 to 0.2 s, in serial steps of read, merge and write. Overlap those, and report pending bytes as write pressure.
2. **Builds are bound by latency.** A stripe takes 80 steps, each with about 8 ms on the thread pool and 6 ms for its write, so the hot server built 3 to 8 stripes a second. None of these runs finished
   its builds. Steps of 1 MiB instead of 256 KiB gave 4.3 to 6.5 against 3.3 to 4.2; not kept, because their memory was not tested. Build the most missed stripes first.
3. **Merges starve during builds,** at 2 to 5 MB/s in a collapse, and the layer limit doubles with the first stripe. A miss of an uncached stripe read up to 13 blocks.
4. **Warm pages get no images.** A server replayed 70 to 150 pieces for each miss, its FSM replays included. Count a page's deltas across flushes.
5. **Waits for a chain permit are still unbounded,** and cause no write pressure, so a heavier overload can collapse in the same way. They should count in the miss queue.
6. **The heap is always at its limit.** The limiter's thread took up to 7% of a core, and pending runs take their memory from the page cache.
7. **Division follows CPU time.** The hot loop was 40 to 60% busy while misses waited 70 ms. A division did happen in the one run whose log I read. Moves were not examined.

Not run: the full workload, an idle machine, and the latency trace.
