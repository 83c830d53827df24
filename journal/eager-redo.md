# Lazy against eager redo

## Problem

A shard replays a page when it is read, and images it after every 256 deltas. The first read of a page
can therefore replay hundreds of deltas on the event loop. Eager redo would move that work to ingest.

All runs are single runs on a VM with 32 AMD EPYC vCPUs whose other CPUs were overloaded. A whole
cluster and its generator shared two reserved CPUs, at a tenth of the main job: 384 MiB, 12 MB/s and
2,000 reads/s for 8 s. Counts and CPU times are meaningful. The p99 of every read class was 7 ms or
more from scheduling alone, so no conclusion rests on it. Every answer was checked.

## Roofline

Redo of a pgbench record takes 100 to 150 ns when its page and its delta are in the CPU's cache
([heap-redo.md](heap-redo.md)). The main job has 47 records for each read, so eager redo does at least
as much replay as lazy redo, and also loads, copies and checksums pages that nobody reads.

What lazy redo costs a read of the main workload, in CPU time of its thread, from in-memory layers:

| Deltas | Share of the reads that replay | Gathering, us | Replay and checks, us |
|---|---|---|---|
| Up to 7 | 34% | 5 | 7 |
| 8 to 31 | 37% | 9 | 12 |
| 32 to 127 | 27% | 20 | 26 |
| 128 to 255 | 2.4% | 43 | 46 |

So redo contributes about 90 us to the p99, against a target of about 500 us. That is the most that eager
redo could gain.

## Both sides

Commit c3c245b has eager redo (`PAGESTORE_EAGER_DELTAS=N`), and a806088 removes it. After every N deltas
of a page, the image builder replays it on the thread pool into the page cache, once in each round of 2 ms.
N = 1 is eager, and N = 32 a hybrid.

| Workload | Redo | Shard server cores | Deltas replayed by reads | Reads that hit the cache | Read p50, us |
|---|---|---|---|---|---|
| `main` | Lazy (kept) | 0.38 | 638,000 | 11% | 431 |
| | Hybrid | 0.50 | 324,000 | 16% | 703 |
| | Eager | 0.90 | 221,000 | 49% | 3,007 |
| `inserts` | Lazy | 0.33 | 421,000 | 9% | 703 |
| | Hybrid | 0.49 | 296,000 | 11% | 959 |
| | Eager | 1.00 | 168,000 | 48% | 3,871 |
| `hot_rows` | Lazy | 0.50 | 1,467,000 | 37% | 759 |
| | Hybrid | 0.51 | 1,195,000 | 40% | 735 |
| | Eager | 0.63 | 1,155,000 | 48% | 751 |

Eager redo takes 1.3 to 3 times the CPU time, which slowed the reads on two workloads. And half
of the reads still replay: a read at the LSN just acknowledged arrives before the round that would have
prepared its page. Replaying on the event loop before a read is admitted would avoid that, but would delay
every read by the redo of the whole batch; I did not build it. The data fitted in the cache here, which
favors eager redo: otherwise each changed page also costs a random read.

Redo stays lazy. It is eager only where a small part of each page suffices: [fsm-values.md](fsm-values.md).

## Long chains

- A read replayed up to 768 deltas without yielding, and longer chains on the background pool, behind
  merges. It now yields after every 128, and uses the pool only above 2,048.
- **A collapse.** With 32 MB/s on one page (`hot_rows`, Zipf exponent 4) and the two CPUs saturated, the
  image builder fell behind. It kept at most 32 requests for a page, so the history got gaps without
  images. 700 reads each replayed 33,000 to 65,000 deltas, all at once on the same pool, which delayed
  the images further. The pool used 9.4 s of CPU time, the log reached 20.5 MB/s, and the median read of
  the page took 93 ms. That happened in one of two runs.
- **A first fix failed.** The builder kept 1,024 requests, and a worker replayed one long chain at a time. One
  of two runs collapsed again, now on the event loop: each waiting read had already gathered its whole chain,
  127 million deltas in all, and the median was 5.9 s.
- **The second held.** A read stops gathering at 2,048 deltas, waits for the worker's one permit, and starts
  again in short steps, usually from the previous reader's result. Four runs replayed 1.7 to 2.0 million
  deltas, as runs without a collapse do, with medians of 1.5 to 19 ms on the saturated CPUs.
- The steps of 128 and the single permit did not last; see [split-latency.md](split-latency.md).

## Redo records per core

`redo_speed` passes 503 MB of pgbench WAL (7.06 million records) through the chunker, the router, the
in-memory layer and the redo of every changed page, on one core. Stock recovery took 1,390 ns of CPU time
for each record, on the overloaded CPUs.

| ns for each record | Read and validate | Route | Insert | Visit by page and redo | Total |
|---|---|---|---|---|---|
| Before | 59 | 85 | 113 | 585 | 842 |
| Walking 32 lists of the layer at once; prefetch in the benchmark's insertion, as in a shard | 64 | 86 | 95 | 235 | 480 |

- **Wrong guess: the redo functions or the decoder.** The profile's largest entry, 23%, was the walk along
  each page's list of pieces, with one cache miss after another. The lists already had a checkpoint at
  every 64th entry, so their segments can be walked together. Every flush gains from it. No function of the
  decoder now has more than 2% of the profile, and I left it unchanged.
- The reference replayer, which works in log order, took 680 ns: it waits for a cache miss on each page.
- Later runs of the whole comparison gave 2.1 and 2.3 times stock recovery on the reserved CPUs, and 1.7 and
  2.0 on the overloaded ones. Before the change, one run there gave 1.4.
- `wal append` now reads 16 chunks in each job, not one, so that its reader does not wait for two wakeups after
  every 256 KiB. The machine was too loaded to measure that.
