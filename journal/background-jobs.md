# The cost of a shard's background jobs

## Problem

Jobs that run on a serving loop delay reads, and all of them cost cores and the bandwidth of a disk that the journals may share. The figures are
single runs on 4 cores of a Zen 5 VM with a load average of 60 to 150, so they are CPU times and counts, and no latencies.

## The read-back of a new layer

A read of 256 KiB from the kernel's cache completes inline, so the loop copied and checksummed a whole file without a yield: up to 18 ms in a trace of
`main.toml`. The reads now have 512 KiB, which go to the I/O pool, and the checksum runs on the thread pool.

## The thread pool

One worker with 1 GiB at 30 MB/s and 5,000 reads/s, with the mix and skew of `main.toml`; `perf` for 25 s, in cores:

| Job | Before | After | Change |
|---|---|---|---|
| Redo on outlines | 0.145 | 0.098 | The table slots and outlines of 32 pieces are prefetched together |
| Encoding in a flush | 0.073 | 0.027 | The payloads are prefetched; a step's had left the cache since its planning |
| LZ4 | 0.048 | 0.045 | None |
| The whole pool | 0.39 | 0.29 | |

I expected the copy and the CRC of an outline for each record to matter, and planned to group the redo by page. `HeapOutline::assign` was 0.011 cores,
the check before it has the same size, and grouping saves only the half that repeats a page. The lookups' cache misses were 0.04. So grouping is not built.

Not measured alone:

- A round of page images waits up to 20 ms instead of 2, unless one page is waiting for two images. Waking a thread took 14 us of a loop.
- Background lookups of FSM entries take a turn of the time slicer for each layer, and sort large windows on the pool.
- A merge compares its next piece with one other source instead of all, and reads its next blocks during its step on the pool.

## Verification of images

`python3 -m bench.image_verification_cost`, with about 90,500 images, in CPU seconds. Release 0.2.1, which checks 2% of them, took 1.2 on the loop
([verification-cursor.md](verification-cursor.md)).

| Version | Loop | Other threads | False quarantines |
|---|---|---|---|
| A point read for each version | 2.82, 2.92, 2.85, 2.55 | 2.9 to 3.2 | 0 |
| [Batches](long-run-collapse.md), read on the loop and decoded on the pool | 4.01, under `perf` | 5.1 | 0 |
| Read on the I/O pool, both versions of a check in one batch | 2.29, 2.74 | 4.5, 6.4 | **5, 9** |
| The same, planned in the order of LSNs | 2.24, 2.19, 2.02 | 4.3 to 5.3 | 0 |
| Small reads on the loop (kept) | 2.36, 2.18 | 4.5, 4.7 | 0 |

- The second row was slower because its plan ended at the first layer with a base of the key. For the version before a flushed image that is the image
  itself, so the check fell back to a point read.
- The third row was wrong. The plan reuses an index leaf for the next query, which held while all queries had one LSN. A lower version after a higher one
  missed its pieces in the previous leaf. No test of the store noticed; only this benchmark's count of quarantine entries did.
- In `main.toml`, whose batches have one or two reads of each file, the wakeups of the I/O pool then took 8% of the shard loops. Such reads, and rounds that have
  only samples of digests, are now back on the loop. I have not profiled `main.toml` since.

The loop's share of verification fell by about a third, and the total CPU time rose by a fifth. What remains on the loop is the index of pending
versions, the lookups in the layers' indexes, whose cache belongs to the loop, and the wakeups.

## Bytes of a flush

A flush wrote 0.69 bytes for each byte of log. About a fifth were images of hot pages, one for each 256 deltas, of which reads at the newest LSN use only the last.
Storing every second one keeps the bound of 512 deltas. It saved only 0.005 to 0.01 with flushes of 7.5 MiB, in which few pages have three images. I estimate 0.05 for flushes of 128 MiB.
