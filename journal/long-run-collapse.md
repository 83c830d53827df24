# Long runs on data larger than memory

## Problem

With data of eight times the memory and a retention of 30 s, reads began to take seconds after about a minute, without any fault.

The runs below have one worker of 512 MiB, 4 GiB in two shards, 20 MB/s and 3,250 reads/s, and otherwise the settings of
`larger_than_memory_steady.toml`. The whole cluster and its generator shared 4 cores of a VM with a load average of 60 to 150. So each run was short
of CPU time, by a different amount, and shows only how the server behaves in an overload.

## Causes

1. **Retention replayed heap pages at the priority of reads.** The image of an FSM leaf needs each changed heap page that has no outline, and the outlines
   cover about a seventh of the pages. Each page took a read of every layer, on the serving loop, with up to 64 pages at a time. Those reads counted towards
   the limit for which cache misses wait, but did not wait for it themselves. The collapse began with the first round of retention.
2. **Merges slow down as the loop gets busy,** because each of their reads waits for several iterations. In one run they fell to 3 to 9 MB/s, which left 92
   layers. Each miss then reads more blocks, and the loop gets busier still.

I expected thousands of replays a second. There were 500 to 1,100, with a third of the device reads: enough to start the second cause.

## Changes

- `VersionReader::load_chains` loads 64 neighboring pages together. A worker has at most four such reads in progress. The I/O pool performs
  them unless a file has fewer than four, and the thread pool decodes the blocks. Errors and rare cases are left to the point read.
- Retention pauses between two leaves to stay within 1,000 device reads a second. A slower round covers more log with one replay of each page, so it cannot
  fall behind without bound. The leaf's owner pauses, by the reads of its own worker: a pause at the heap pages' owner would make the lookups time out.
- A version that is about to expire no longer loads a second, current one for its outline.
- A merge reads ahead during its step on the thread pool.

| Version | Seconds | Log, MB/s | Failed reads | Read p99, s | Background blocks for each read |
|---|---|---|---|---|---|
| Before | 150 | 12.2 | 82,223 | 28 | 1.43 |
| Before, again | 120 | 10.6 | 0 | 1.0 | 0.91 |
| The first three changes | 120 | 18.4 | 0 | 0.19 | 0.46 |
| All, with the cache of newest versions and [no merges for reads](merge-policy.md); another job on the same cores | 180 | 9.4 | 0 | 9.0 | 0.47 |
| The same with merges for reads | 150 | 17.4 | 0 | 0.14 | 0.57 |

## What remains

No run held its rate, and none was on an idle machine. In the last one, FSM work was about 3% of the server's samples on the loop. The second cause remained:
merges still fell to 10 MB/s. After 115 s the cache of newest versions had served only 29% of the misses, because its stripes were still being built.

Retention could do without these replays. The image that folds a heap page's expired history already has its last FSM update, so a leaf could keep its
expired candidates and resolve them when it is read. That changes what a layer must store, and is not built.
