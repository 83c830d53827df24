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

A step now encodes the previous plan and makes the next in one call. All its bases are read at once, while each input queues its own share of the next step. A compaction that runs alone takes the
memory of the four that may run, and the upload of one file overlaps the writing of the next. `MergePipelineTest` counts 19 iterations for a merge of 1 MB with 512 bases, in steps of 128 KiB.

## One scheduler for the device

`DiskCache` sends its I/O through an `IoScheduler`. It replaces the pacer of merges, the pacer of read-backs and the permits of batch reads.

| Class | I/O |
|---|---|
| Read | Misses and copies to peers. They are counted, and never wait: a stalled disk must not block hits in the kernel's cache |
| Flush | Flushes, and merges of unpublished layers |
| Recovery | Merges of live layers; fetched ranges |
| Background | Retention, merges of covered layers, the verifier, scrubs, and read-backs from the same file system |

The minimum window is 2 MiB, because the latency that it measures includes the loop's.

Three limiters remain, since none of them divides the device between a worker's own jobs.
`DeviceBudget` spaces writes beside the journal of *another process*, whose commits no scheduler of this process sees. `DeviceReadBudget` caps optional work, which a scheduler would run at the device's
full rate. The permits of `JobBudgets` bound memory.

## One read of each new file

An upload to S3 read its file for the request's checksum, and `DiskCache` then read it again with direct I/O: 203 MB/s of the 1,261 that four shard servers moved in `full_size`.
The upload now compares its checksum with the writer's, and a damaged file is no longer stored at all.

**Failed: no check of a hard link.** The read-back before the log's release seemed to cover it. The storage model then failed 4 runs, one with lost versions. Its faults damage several new files at once,
which can include a layer and its duplicate. So a linked layer is still read once.

## Times

Local runs could not compare rates: compilers used the same cores, at a higher priority than the thread pool.
