# Reads when the data is eight times the memory

## Problem

The goal was the main job with 8 GiB of pages on shard servers with 1 GiB in all and no kernel cache
(`bench/workloads/larger_than_memory.toml`): a split read p99 of 2 ms, 1.5 data blocks for an average miss, and a write
amplification of at most 4. **Only the last is met.**

Counts are from `count_storage_work`, which runs one of the 8 shards in the simulator, with the caches of a worker of 128 MiB.
They are deterministic, so each is one run. They cover 30 s after a warm-up of 10 s.

## Roofline

**The device suffices for about 2.3 blocks a read.** With fio on an idle VM with 32 vCPUs, runs of 2 s, and 45,000 Poisson reads/s of 8 KB:

| Beside the reads | Read p50, p99, us |
|---|---|
| Nothing | 69, 509 |
| Three journals, 414 MB/s | 113, 692 |
| And 240 MB/s of writes of 128 KiB | 191, 716 |
| And 360 MB/s of reads of 256 KiB | 187, 569 |

That omits discards. At saturation the device did 101,000 to 138,000 random reads/s.

**1.5 blocks for a miss conflicts with that.** The job changes a page 50 times for each read, so nearly every missed page has deltas
above its image, and needs two blocks unless those are in memory. By calculation, keeping them there at this memory size needs an image
after about 7 deltas of a cold page. That is 280 MB/s more of writes, and as much again for reading the bases and for the read-back of
new files, to save 35,000 reads/s or 250 MB/s. I did not build it, and minimized the device's total time instead. A block read is priced at
6 KiB of compaction, which reads, writes and reads back each byte.

## Result

| Workload | Code | Misses a read | Blocks a miss | Blocks a read | Background blocks a read | Write amplification |
|---|---|---|---|---|---|---|
| `larger_than_memory` | Before | 0.60 | 4.86 | 3.03 | 9.51 | 1.82 |
| | After | 0.44 | 5.25 | 2.37 | 0.50 | 1.78 |
| `_hot_page` | Before | 0.45 | 1.32 | 0.64 | 0.36 | 2.99 |
| | After | 0.48 | 1.41 | 0.68 | 0.42 | 2.99 |
| `_images` | Before | 0.98 | 5.71 | 5.58 | 24.78 | 1.98 |
| | After | 0.92 | 5.67 | 5.21 | 0.47 | 3.20 |

"After" also has a fifth fewer cached pages, because the cache now charges their allocated size. No setting was chosen from `_images`, which was written
after the first round of tuning. Blocks a miss rose because pages replaced blocks of deltas in the cache. They also grow with time: with the third
caching rule below, three periods of 30 s gave 5.7, 6.5 and 6.6, at write amplifications of 1.8, 4.1 and 1.8.

## Each change

**A budget for background reads.** I had expected the clients' reads to be the load. Three quarters were replays of heap pages for
FSM entries, 6,500 pages a second on each shard. Replay and the verifier now each get 250 device reads a second, after a burst of
16,384. The price is that FSM entries stay unresolved, so a leaf's next read or step of retention replays its pages, and that the verifier
checks about 50 cold versions a second instead of 256. I did not measure FSM reads in that state.

The next rows are at a third of that scale, with the FSM budget. Commit 3f6059a has their switches.

| Variant | Misses a read | Blocks a miss | Blocks a read | Write amplification |
|---|---|---|---|---|
| Tiers of 8 only; every block of deltas is cached | 0.60 | 5.10 | 3.23 | 3.01 |
| No block is cached | 0.39 | 5.67 | 3.35 | 3.00 |
| A block is cached on its second miss | 0.57 | 5.25 | 3.25 | 3.00 |
| That, and merges that reads have paid for, at 6 KiB a read (kept) | 0.57 | 4.58 | 2.85 | 2.16 |
| At 16 KB | 0.56 | 4.25 | 2.65 | 4.63 |
| At 64 KB, which is leveling up to the limit on rewrites | 0.55 | 3.63 | 2.30 | 3.78 |
| At 6 KiB, and all cached pages roll forward at a flush | 0.56 | 4.71 | 2.64 | 2.28 |
| At 6 KiB, and an image of each page that needed 3 blocks | 0.54 | 3.86 | 2.47 | 5.22 |

The amplification depends on whether a large merge falls into the 30 s, so differences below 2 prove little.

- **Merges that reads pay for.** Each layer accumulates what reads would have saved had the newer layers been merged into it. A window
  is merged when that exceeds its bytes. Fixed leveling would also charge shards that nobody reads, or that the kernel caches.
- **Images of expensive pages were rejected.** They raised the flushed bytes from 0.65 to 1.06 of the log, and each is retained and
  merged again. Such a page gets dozens of new deltas before its next read.
- **Rolling forward** matters once pages stay cached: without cached blocks, 1.1 of the 3.35 blocks only updated cached pages, and
  with it about 0.1. My first version rolled the pages that the flushed layer had changed. It moved the reads to the background, because a
  merge makes a page's last LSN fall inside a layer. The final one also advances the LSN of unchanged pages, and covers only pages
  that have once needed a device read to catch up.
- **A new layer's index enters the cache when it is written.** Index reads fell from 0.04 a read to below 0.001.
- **One index for all layers was not built.** Filters already avoid the device reads, and probes are 7% of a cold read's profile. Nor were
  pooled buffers: the allocator is 6%.

## Which blocks to cache

| Rule | Blocks a read, main | `_hot_page` |
|---|---|---|
| All, in the pages' queues (before) | 3.03 | 0.64 |
| Those of a layer whose blocks were each read about once | 2.33 | Not run |
| Only if it also has 3 times the lookups for each byte that the pages have | 2.21 | 1.04 |
| The same against pages that were about to be evicted; smaller cache from here on | 2.41 | 1.06 |
| The third rule, and other blocks in separate queues (kept) | 2.37 | 0.68 |

The third rule looked best until the second workload ran. Probably the history of hot pages makes a layer look large and rarely read there, although
its few blocks of cold deltas are read often.

## Scans

A request for adjacent pages plans its blocks once, decodes each block once, and replays without a coroutine for each page. In the
worker's profile the project's own code fell from 39% to 26%, and LZ4, whose work is unchanged, rose from 8.7% to 11.8%. Both profiles are
from a busy machine. The rest is the kernel (32%), CRCs (8%), libc (7%), the allocator (6%) and the cipher (4%).

## On a cluster

Single runs on an idle VM with 32 vCPUs, with TLS, at commit feff9f8 and a scheduler experiment that applies only between databases. There was no
run of the older code on that VM, so they prove no gain. No read was wrong.

| Load | Log, MB/s | Failed reads | Split read p99 | Blocks a miss | Write amplification | p50 of a bare device read beside it | Steal, cores |
|---|---|---|---|---|---|---|---|
| `larger_than_memory` | 32 | 225,741 | 10.4 s | 6.1 | 2.7 | 3.5 ms | 0.23 |
| At half its rates | 28 | 50,880 | 7.7 s | 8.9 | 2.4 | 3.0 ms | 0.02 |
| `_images` | 61 | 65,437 | 2.6 s | 2.0 | 1.5 | 11 ms | 0.08 |

One core did 27,700 cold reads/s at saturation (fio: 138,000), and 20,000/s at a p99 of 2.7 ms during ingest. It scanned 555 to 646 MB/s.

**The job collapses although its counts fit the device.** The causes below are from smaller runs on a busy machine, or inferred. The
first two have been changed since, and the full job has not been run again.

1. The runs were slow from their first second, and so was the device. I infer the preload's backlog of merges and discards. `settle_seconds` now waits for it.
2. A merge read its inputs one after another, and each read waits for several iterations of the event loop. On a busy loop, layers then pile up and make reads
   dearer. It now reads four at a time.
3. A worker of 128 MiB has a write buffer of 20 MiB, a third of a second of the hot shard's log. Publication takes about as long, so warm replicas drop
   their tails and catch up again, up to twice a second on one server.
4. The hot shard has 39% of the load on one worker, which was saturated. By calculation its 7,800 reads/s of 2.4 blocks need 0.7 cores, and its ingest 0.4.

Two servers with 1 GiB of data, at a third of the rates for each worker, kept up without a failed read.

Next I would keep the deltas of uncached pages in memory across flushes, estimated at a fifth fewer blocks, and store a page's history apart from
its newest chain, so that merges rewrite half as much.
