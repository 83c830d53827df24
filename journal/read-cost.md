# The cost of a read and of ingest on the event loop

## Problem

At 60 MB/s and 10,000 reads/s on one worker with TLS, a read cost the loop 37 us. The goals were 20 us, and for one core 65,000 cold
reads/s, scans of 1 GB/s and twice Valkey's cached reads. **None is shown to be met.**

All runs had 4 vCPUs of a Zen 5 VM at load averages of 50 to 140, without hardware counters. The times are from `perf` with the CPU clock, and equal
runs differ by a quarter. The *model* is a single-threaded program that passes the frames and reads of `whole_log_no_split.toml` through the
real parser, in-memory layer and redo. A read replays 24 pieces there, and the main job ingests about 55 for each read.

## Roofline

In us, from profiles before the changes:

| Path | Total | Kernel | Cipher | CRCs and copies | LZ4 | Target |
|---|---|---|---|---|---|---|
| Cached read | 8.9 | 3.0 | 0.8 | 1.3 | | About 5.3 |
| Cold read | 35 | 14; 9.5 with 128 in flight | 0.8 | 2.7 | 1.2 | 15.4 |
| Scanned page | 16.3 | 4.9 | 0.6 | 2.3 | 1.7 | 8.2 |

So on this machine the kernel and the passes over a page take nearly all of the cold target, and more than the scan's. The rest is a flat profile of cache misses.
For a read of the main job, redo and sending take 11 us, and receiving and polling about 4.

## Each change

The model, three alternating runs, scaled to equal times of an unchanged stage (a redo of about 5.2 us). Each row includes the kept rows above it.

| Change | Parse, ns a piece | Insert, ns | Flush scan, ns | Gather, us a read | Bytes a piece |
|---|---|---|---|---|---|
| Before | 32 | 78 | 110 | 4.4 | 109 |
| Inline CRC instructions for a piece's checksum | 32 | 52 | 83 | 3.5 to 3.9 | 109 |
| An array of (LSN, address) for each key instead of a linked list | 32 | 70 | 52 | 2.1 | 120 |
| Varints inline; prefetches of exactly a piece's lines (measured together) | 25 | 77 | 45 | 2.0 | 121 |
| Prefetches in groups of 32 (removed; commit 0714e229) | 25 | 78 | 43 | 2.0 | 121 |
| And 256 arenas by key hash (removed; commit 3a1d6221) | 26 | 87 | 45 | 2.0 | 123 |
| The arrays in an arena of their own | 24 | 69 | 41 | 2.0 | 121 |

- **The array is a trade-off.** Insertion has a second cache miss, and a layer holds a tenth fewer pieces. For each read of the main job, the primary's loop gains 1.7 us and
  loses 0.9, the flush gains about 2, and a warm replica loses 0.9. I kept it because long chains gain most. An array of every fourth piece, with
  links between, might have both advantages, and was not built.
- **Zero-copy pieces were not built.** The copy is a small part of insertion, and a piece would pin its receive buffer.
- **Wrong guess: TLB misses.** The samples lie on the prefetch instructions, so I grouped those to overlap their page walks, and made a key's pieces denser. Neither
  helped in the model. On a server the groups gave 9.4 and 9.6 us of ingest for each read, against 8.3 and 9.1.
- **Replies refer to the cached page** instead of copying it. Cached reads went from 131,000, 118,000 and 123,000/s to 155,000, 126,000 and 148,000/s in alternating
  runs. That includes the other changes here and those of the network in the same period.
- **Kept without a measurement of their own:** an outdated cached page's CRC is checked once, on the copy that replay uses; redo does not copy the decoded change;
  eviction prefetches its next victims. A prefetch took `FsmUpdateLog::add_entry` from 0.66 to about 0.45 us for each read.

| Not kept | Result, one run each | Why not |
|---|---|---|
| TLS writes of 126 or 250 KiB instead of 48 | Kernel time of a cached read 2.34 and 2.21 us instead of 2.55 | Within the noise, and each blocked connection keeps that buffer |
| jemalloc's `tcache_gc_incr_bytes` at 4 MiB | Its share of the loop 4.4% instead of 5.1%; 3.9% instead of 6.0% in a scan | Little gain for larger thread caches |

## On a server

- Gathering fell from 9.0 to 10.0 us a read to 3.6 to 5.0, of which about 1 is the preparation of images. Ingest fell by about a tenth for each byte.
- A read costs 28, 33 and 33 us, as the difference between runs with and without reads. The older code gave 34 and 35 us, and 23 in a pair with unequal
  rates; it held only three quarters of the log rate in those runs, and so had shorter chains.
- Cold reads (6,600 to 39,000/s) and scans (90 to 610 MB/s) varied with the other users of the disk far more than between the versions. No gain is shown.

Next, with their shares of a cold read's profile: the filters and leaves of all layers in overlapping steps (3 us), registered buffers for
direct reads (about 1.5 us), and huge pages for servers below 512 MiB, which the cold benchmark lacks.
