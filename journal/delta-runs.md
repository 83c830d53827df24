# Several delta runs, and overload on data larger than memory

## Problem

On idle machines `larger_than_memory.toml` held 19 and 25 of 120 MB/s, at write amplifications of 15 and 11, and the second run failed 16,265 reads.
[The earlier entry](larger-than-memory-overload.md) ranks the causes. **The targets for rate and latency are still missed.**

## Roofline

The benchmark's VM has one disk for three journals, the object store and four shard servers. In the run below, `/proc/diskstats` showed 0.8 to 1.26 GB/s of
reads and writes together, at 3 to 7 ms for a mean read. So the device was saturated at about 1 GB/s.

| Device bytes for each byte of log | Written | Read | Source |
|---|---|---|---|
| Three journals | 3.5 | | [cold-reads.md](cold-reads.md); without the archive |
| Flushes and merges | 1.8 | 3.0 | Counted; the reads are estimated from the merges' inputs and the check of each new file |
| The cache, primary | 1.95 | 1.5 | Counted; the reads are estimated |
| The cache, warm replica | 0.85 | 0.5 | Likewise |
| Misses and FSM replay at 120 MB/s | | 2.2 | 1.5 blocks of 9 KB for each read |
| Sum | 8.1 | 7.2 | |

That is 1.8 GB/s at 120 MB/s, so **this disk allows about 55 MB/s in the steady state.** The counts are those of a worker with one shard. Here each has two replicas, and so
half the pending memory for each stripe. The run also starts with an empty cache, whose builds write 9 GB and read at least as much: 18 s of the device, in a run of 40 s.
They are most of the write amplification of 11 to 15, which is high because the log is slow.

Without the cache, a miss reads 7.4 blocks and replays about 150 pieces. By estimate the sum is then 18 instead of 15.3. The job changes a page 50 times for each read,
so the cache saves the loop's time, but little of the device's.

A cold read of one block takes 26 us of a core at 39,000 reads/s. In a profile of `bench.reads cold` on a busy machine:

| Part | Share |
|---|---|
| `io_uring_enter` | 21% |
| `sendto`, `recvfrom`, `epoll_wait` | 15% |
| CRCs, LZ4, the cipher and copies | 12% |
| Filters and leaves of the layers | 9% |
| The rest, with no function above 3% | 43% |

The first three rows are 12 of the 15.4 us that 65,000 reads/s allow. I changed nothing on that path or on that of scans.

## Delta runs

With one delta run, each write of about 200 KB of pending runs read and rewrote that run, also on a warm replica. A stripe now has up to four. A read that needs a
delta run and a newer run credits the former with `read_cost_bytes`, and a write includes the runs whose credits cover their size.

`count_storage_work --workload bench/workloads/larger_than_memory.toml --period-count 3 --read-cost-bytes N`, three periods of 30 s:

| Policy | Blocks for a miss | Writes of the cache for each byte of log |
|---|---|---|
| One delta run (54e35782) | 1.72, 1.71, 1.69 | 2.41, 2.59, 2.52 |
| 128 KiB | 1.74, 1.70, 1.74 | 2.35, 2.14, 2.53 |
| **32 KiB** | 1.89, 1.84, 1.90 | 1.54, 2.21, 2.11 |
| 8 KiB | 2.26, 2.36, 2.22 | 0.93, 1.39, 1.83 |
| 0, as on a warm replica | 3.30, 3.22, 3.45 | 0.78, 0.91, 0.89 |

8 KiB costs the device least. 32 KiB is the lowest of these within the target of two blocks. These rows credited a run with only the rewritten files above it. The final rule
adds the pending runs and the current merge, as the former policy did, because a test's base runs were otherwise never rewritten. At 32 KiB its first two periods have 1.82 and 1.84 blocks,
and writes of 2.08 and 2.09: 17% fewer than with one delta run. The row of 0 was not repeated.

## Other changes

| Change | Reason | Its own gain |
|---|---|---|
| Pending runs may reach 5/4 of their budget, and are write pressure above it | An absorption frees memory, and a dropped one leaves every stripe behind | Not measured |
| Six writers; a step's write overlaps the next read; a small run is one write | Writes were bound by latency | Not measured |
| With a full page cache, misses that wait for a replay lock or chain permit count in the miss queue, and a wait for a permit is write pressure | These waits had no bound but the deadline | Not measured. With about 6 ms added to each read of a layer, up to 590 misses waited in the queue and at most one for a lock |
| A secondary updates one stripe at a time, after primaries, unless it has 1,000 misses a second | It did half of the builds | Not measured. Its cache fills at most a third as fast |
| With a full page cache, a miss that replays over 256 pieces requests an image | Warm pages had none | None in the counts (1.88 blocks and 1.95 with it, 1.89 and 1.96 without). It is meant for the chains of an overload |
| A secondary's prefetch skips local layers while the index cache is full | It scanned all leaves after each publication | Not measured |

My first version counted the waits with a cold page cache too, and `OverloadTest.ReadsThatWaitedForARestartAllSucceed` failed 287 reads.

## Timing

Single runs, so none proves a gain. "After" precedes the two conditions on a full page cache and the exception for a busy secondary. The last two idle runs
also include unrelated changes of the read and commit paths.

| Workload | Code | Log, MB/s | Read p99, s | Failed reads | Blocks for a miss | Write amplification |
|---|---|---|---|---|---|---|
| 3 GiB, two servers, 50 MB/s, on 8 busy cores | Before | 39; 25 | 0.087; 0.15 | 0 | 3.4; 2.9 | 5.3; 5.6 |
| | Before, without the cache | 26 | 0.43 | 0 | 7.4 | 3.0 |
| | After | 49 | 0.11 | 0 | 2.7 | 4.5 |
| `larger_than_memory.toml`, idle VM, 1.2 cores of steal | Before | 25 | 2.0 | 16,265 | | 11 |
| Another idle VM, 0.56 cores of steal | After | 33 | 6.3 | 0 | 2.7 | 8.2 |
| `larger_than_memory_steady.toml --duration 50`, idle VM, 1.5 cores of steal | After | 30 | 0.18 | 0 | 3.5 | 5.8 |

The full job's first 10 s still had 10 MB/s and reads of up to 8 s, while the builds saturated the device. The next 20 s had about 45 MB/s and p99s of 29 to 180 ms.
The steady workload had not finished its builds. Its p99 was 6 to 80 ms in the first 22 s, and the bare server beside it had 150 ms over the whole run.

## Rejected

- **One build at a time while misses take over 1 ms** (commit f933609d). It should shorten the queue of a saturated device. But it cannot tell that from a slow device: with
  6 ms added to reads, builds wrote 64 MB/s against 190 without the delay, and the log stayed at 10 MB/s. There was no run of that delay without it.
- **Stripes without a base run,** reasoned only. They would avoid the builds of this benchmark, whose preload leaves each page in one layer. An older database has no such layer, and retention ends their validity.

## Next

1. Run the job with a disk for each server. On one disk it mostly measures the builds.
2. A partition that moves to another worker of its server builds its stripes again, although their files are on that disk.
3. `load_chains` reads the layers for background jobs, which have a third of all block reads.
4. Each step of a long chain counts as a miss of its own. That lowers the mean of reads for a miss, and can suppress write pressure until the first stripe is cached.

Not run: the ten minutes of the steady workload, the other three workloads, and sanitizers.

## Independent test

A second reader checked the choice of a write's inputs and the loading of several delta runs, and found no defect. The model test passed 450 new seeds with the comparison on.
Failover to a partly built secondary and outages of the store were not tried on real processes.

That reading missed a wrong page, which simulator seed 892 found. Reads now request images at any LSN, and a request during a round could follow a higher one.
`ImageBuilder` assumed ascending LSNs, and stored one version under another's LSN. The next record's digest exposed it. Each job now sorts its LSNs. [build-pacing.md](build-pacing.md#earlier-changes-each-alone) has its test, and continues this entry.
