# Cold scans and bulk loads of a compute

**Problem.** On an idle machine, a cold scan had 270 to 348 MB/s (target 500), and a bulk load 53 to 66 MB/s of WAL (target 120).

All figures below have PostgreSQL and the whole cluster on 8 CPUs of a machine with a load average near 50, and 300 MB of data. Neither target was met there.

| Three alternating runs, MB/s | 54e35782 | With both changes |
|---|---|---|
| Cold scan | 263; 201; 250 | 254; 217; 231 |
| Bulk load of 8 times the cache | 59; 59; 56 | 73; 81; 88 |

The two changes were measured together. The scan writes no WAL, and the load reads almost no page.

## Bulk load

Samples of the backend's kernel stack showed it in a direct write for 30% of the time. The 16 MB of WAL buffers fill before the WAL writer's 200 ms have passed,
and the backend then writes one page for each request. `wal_writer_delay=10ms` cut its voluntary context switches for 500 MB from 33,573 to 2,071.

Its largest remaining wait is for 8 KB reads of a temporary file, which has direct I/O. They probably queue behind writeback and comparisons on the one event loop.
That varies widely: the one such load of 500 MB with the new delay took 19.6 s, against 9.3 s before. There are also two or three comparisons for each evicted page.

## Cold scan

**Wrong guess.** The scan is parallel, and I took its interleaved workers to reset the detector's one position for each file. The detector of `mount` has no position, and
both now share it. That gained nothing. Its test did show that a full cache evicted unread pages ahead of a scan first: 4,416 fetches for 4,000 pages. A page's first read
now gives it no second chance.

The event loop uses 2.2 ms of CPU for each MB, which alone limits a scan to about 450 MB/s.

| Share of the process's CPU time | Work | Idea, not built |
|---|---|---|
| 20% | Buffered writes of the cache file, in kernel workers | Do not admit a long scan |
| 15% | Replies to the kernel, of 128 KiB each | Larger requests |
| 8%, and 4% for checksums | Reading each page back from the cache file | Keep it in memory until its first read |

## First figures of the new rows

One run of `bench.compute_speed --scale 20 --seconds 3` on the same machine. Its data is only twice the shared buffers.

| Measure | Compute | Peer |
|---|---|---|
| Replica lag under `tpcb-like`, p50; p99, ms | 1.3; 13.2 | 1.6; 22.1 |
| Random updates a second, 32 clients | 2,480 | 2,839 |
| Cache miss, p50, microseconds | 256 | |

## On an idle machine

One run of `bench.compute_speed --systems quorum compute --seconds 3` at 93086265, with trial changes of the runtime and the append path. The VM had 32 vCPUs, 0.9 s of steal and a mean disk write of 1.0 ms.
The bulk load met its target, and the cold scan did not. There was no control on that VM.

| Measure | Compute | Peer |
|---|---|---|
| Cold scan, MB/s | 455 | 3,026 |
| Bulk load, MB/s of WAL | 127 | 202 |
| `select-only`, 1/s; p99, ms | 46,941; 0.28 | 48,198; 0.22 |
| `tpcb-like`, 1 client | 735; 2.3 | 665; 2.3 |
| `tpcb-like`, 32 clients | 7,682; 8.9 | 8,140; 19 |
| Random updates a second | 13,200 | 11,534 |
| Replica lag, p50; p99, ms | 0.6; 4.8 | 0.3; 2.7 |
| First query, s | 0.25 | |
| Cache miss, p50, microseconds | 238 | |
