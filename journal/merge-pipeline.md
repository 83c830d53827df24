# Merges on a busy event loop

## Problem

With [summary layers](summary-layers.md), `larger_than_memory_half` [fell to 31 to 52 of 60 MB/s](first-timed-runs-of-version-9.md#data-larger-than-memory), and a miss read 6.5 blocks, where the simulator
counted 4.8 to 5.7. The guess was that the layout needs too many blocks. It was wrong: the simulator's merges keep up, and the real ones did not.

`bench.storage_timeline` on the hot shard alone (1 GiB, 23 MB/s, 3,900 reads/s, one worker of 192 MiB, 4 cores of a loaded machine) shows the order of events:

| Second | Ingest, MB/s | Loop busy, % | Merges read, MB/s | Layers | Blocks a miss | Writer slowed, % |
|---|---|---|---|---|---|---|
| 4 | 20 | 83 | 58 | 16 | 5.0 | 0 |
| 8 | 20 | 97 | 41 | 29 | 6.8 | 0 |
| 12 | 20 | 99 | 32 | 33 | 9.0 | 82 |
| 18 | 6 | 100 | 18 | 42 | 12.9 | 73 |

The blocks include those of background jobs. Merges compute on the thread pool, but each wait for a read, a turn or the pool takes an iteration of the loop. A step of at most 384 KiB
waited for tens of them, by a count from the code:

- It ended when any input had used up its equal share of the queue.
- The bases of its images were read in four groups at a time, and small groups one block after another.
- The remaining bases started one in each iteration.
- Planning and encoding were separate calls, and no input was queued while the bases loaded.

So misses lengthen the iterations, which slows the merges, which makes misses dearer. The [first scheduler](summary-layers.md#times-and-a-scheduler-in-place-of-the-merge-pacer) could not help, because the device was not the limit.

## Options

| Option | Result |
|---|---|
| A merge reads its inputs and bases with blocking calls on the pool | Not built. Its rate would not depend on the loop at all. But it could use neither the page cache nor the index cache, so each base would cost up to two more reads in each layer, and no scheduler would see its I/O |
| A second event loop for merges | Not built, for the same reason |
| **Few waits for each step, and larger steps** | Chosen |

A step now encodes the previous plan and makes the next in one call. All its bases are read at once, while each input queues its own share of the next step. A compaction that is behind its pace takes the
memory of those of the four that are not running, and the upload of one file overlaps the writing of the next. `MergePipelineTest` counts 19 iterations for a merge of 1 MB with 512 bases, in steps of 128 KiB.

## One scheduler for the device

`DiskCache` sends its I/O through an `IoScheduler`. It replaces the pacer of read-backs and the permits of batch reads. A file is uploaded in the class in which it was written, so that no flush waits behind the parts of a large summary.

| Class | I/O |
|---|---|
| Read | Misses and copies to peers. They are counted, and never wait: a stalled disk must not block hits in the kernel's cache |
| Flush | Flushes, and merges of unpublished layers |
| Recovery | Merges of live layers; fetched ranges |
| Background | Retention, merges of covered layers, the verifier, scrubs, and read-backs from the same file system |

The minimum window is 2 MiB, because the latency that it measures includes the loop's.

The pacer of merges remains, for the reason under Times. So do three limiters that do not divide the device between a worker's own jobs.
`DeviceBudget` spaces writes beside the journal of *another process*, whose commits no scheduler of this process sees. `DeviceReadBudget` caps optional work, which a scheduler would run at the device's
full rate. The permits of `JobBudgets` bound memory.

## One read of each new file

An upload to S3 read its file for the request's checksum, and `DiskCache` then read it again with direct I/O: 203 MB/s of the 1,261 that four shard servers moved in `full_size`.
The upload now compares its checksum with the writer's, and a damaged file is no longer stored at all.

**Failed: no check of a hard link.** The read-back before the log's release seemed to cover it. The storage model then failed 4 runs, one with lost versions. Its faults damage several new files at once,
which can include a layer and its duplicate. So a linked layer is still read once.

## Times

Local runs could not compare rates: compilers used the same cores, at a higher priority than the thread pool. That also exaggerates the first table.

On an idle VM with 32 EPYC vCPUs and one disk, `larger_than_memory_half.toml --seed 61483 --duration 35` ran twice for each commit, alternately. No read failed or was wrong.
Commit 63e0f938 has the new steps, always as large as the memory allows, and the scheduler **in place of the pacer of merges**.

| | a232e011 | 63e0f938 |
|---|---|---|
| Log, MB/s of the 60 offered | 58.6; 58.1 | 53.4; 45.2 |
| Read p50, ms | 0.53; 0.65 | 1.0; 1.6 |
| Read p99, ms | 53; 51 | 97; 156 |
| Splitting shard: read p99, ms | 30; 44 | 213; 287 |
| Blocks a miss | 5.7; 6.0 | 6.2; 6.4 |
| W | 2.2; 2.6 | 2.7; 2.6 |
| Steal, cores | 0.17; 0.01 | 0.01; 0.01 |

**It was slower, like the first attempt without the pacer.** The writer was slowed earlier, at a lower average load of the disk, and the loops were saturated for more of the time. So bursts probably do the harm, and this scheduler
does not prevent them. It orders one worker's device I/O, while eight workers share the disk, each with a window of at least 2 MiB; and it governs neither the loop nor memory. The runs do not separate these causes.
They also show a232e011 at 58 MB/s, where an earlier VM gave its predecessor 31 to 52.

The pacer is therefore back, and steps grow only while a merge is behind its pace.

### With the pacer

Two series with the same command, on two such VMs, each with three alternating runs. No read failed or was wrong. Both candidates include every other change since a232e011, and 35b755df also has the last [changes for overload](storage-overload.md).

| First VM | a232e011 | 71425ba7 |
|---|---|---|
| Steal, cores, where it was high | **1.5** in the first run | **6.0** in the first run |
| Log, MB/s of the 60 offered | 36.2; 59.4; 47.0 | 31.9; 43.8; 55.2 |
| Read p99, ms | 6,291, with reads of 9.8 s; 68; 92 | 199; 98; 63 |
| Splitting shard: read p99, ms | 7,143; 15; 176 | 102; 246; 197 |
| Blocks a miss | 6.6; 6.1; 6.5 | 5.8; 6.4; 6.6 |
| Dropped tails in each 7 s | 3 to 27 | 0 |

| Second VM | a232e011 | 35b755df |
|---|---|---|
| Steal, cores | **5.0; 4.8**; 0.04 | 0.01; 0.01; **3.5** |
| Log, MB/s of the 60 offered | 29.3; 29.4; 36.1 | 56.6; 60.1; 31.5 |
| Read p50, ms | 2.7; 2.7; 1.3 | 0.53; 0.71; 4.9 |
| Read p99, ms | 95; 496; 83 | 39; 34; 238 |
| Longest read, ms | 283; 5,234; 295 | 347; 582; 3,159 |
| Splitting shard: read p99, ms | 128; 430; 89 | 7.2; 78; **2,425** |
| Commit p99, s | 22; 19; 15 | 2.4; 0.65; 20 |
| Blocks a miss | 5.9; 6.2; 6.6 | 6.1; 6.0; 5.4 |
| W | 2.8; 2.6; 2.8 | 2.4; 2.5; 3.1 |

**No gain in the rate is shown.** Without much steal, a232e011 had 36 to 59 MB/s on three VMs, 71425ba7 had 44 and 55, and 35b755df 57 and 60. No pair of the second series had little steal in both runs.
A miss still reads about 6 blocks. The read p99 of 35b755df, 34 and 39 ms in two runs, is below all five such runs of a232e011, which had 51 to 92 ms.
