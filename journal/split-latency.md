# Read latency during the split

## Problem

Once [threads no longer waited for a CPU](thread-placement.md), the p99 of calm seconds was at the floor, but the splitting shard
had 1.1 to 7.7 ms with TLS. The hot worker is 60 to 70% busy then, and a split adds a child's catch-up and cold reads.

Each row is a set of runs of the main job with TLS, on an otherwise idle VM with 32 vCPUs, in the order of the changes. Some of the first three rows' runs were profiled.
 Runs in which the host took
CPU time from the VM are left out here and described below.

| Change | Read p99 on the splitting shard, ms | Split, s |
|---|---|---|
| Start | 1.5, 4.1, 7.7, 1.1, 2.7 | 0.9 |
| The read scheduler ([fairness.md](fairness.md)), and d401f67: timers in batches of 50 us, a paced warm-up, a mutex for chains above 512 deltas | 24, 5.6, 27, 2.3 | 1.4 |
| Warm with the keys last read (3ed4e9e) | 20, 4.6, 9.9, 2.2, 2.5 | 2.6 |
| A mutex for each key, above 1,024 deltas (f0bee97) | 16, 18 | 2.6 |
| **A sole database's reads may burst** (cbd97ef) | **0.89, 2.9, 0.92, 0.79** | 2.5 |

## What I got wrong

**The second row made it ten times worse, and I blamed the wrong half for two more rounds.** Loop stalls were gone, but hundreds of reads
took over 1.5 ms inside the worker. I took that for cold caches and then for my mutex. The cause was the read scheduler together with
my shorter timer batches. A flow earned half of the passing time, up to 200 us, so one cold read put it in debt. Its next turn was then
a timer, behind every step of the warm-up, the image builder and the verifier, with a poll and a catch-up frame between any two. Without
TLS the worker had enough slack to hide it: 0.67 to 1.2 ms in the same builds.

Single reads of a database that has no competitor now get 2 ms whenever they arrive. The price is that a second database's first read can
wait that long once. The gains of the three changes before it are therefore not known by themselves.

## The other changes

- **The hot set was not hot.** It was whatever a walk of 2,048 cache entries of all shards found. It is now the distinct keys of the
  worker's last 16,384 reads. Warming 3,072 of them slowly makes the split last 2.5 s instead of 0.9, which also adds calm seconds to the
  measured window.
- **Yielding within a replay caused a collapse.** With steps of 128 deltas, concurrent reads of one page each replayed the same chain,
  because the cache changes only at the end. In two runs in which the host withheld 42 and 45 s of CPU time, a worker spent iterations of 50 to 113 ms on
  that, and the p99 was 37 and 49 ms. A read now replays 1,024 deltas at once, and longer chains take turns by key.

## What remains

The p99 is about twice the floor with TLS. Its parts are the wait for the entry's frame (a tenth of the reads, p90 250 us), a read with
deltas in several layers (p99 160 us), and the generator's own loop (p99 150 us). A child on its parent's worker could share the parent's
cached pages instead of rebuilding them; that is not built.
