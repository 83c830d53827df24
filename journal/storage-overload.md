# Overload of a shard server's disk

## Problem

In [one timed run](first-timed-runs-of-version-9.md#data-larger-than-memory), reads waited 17 s after a split while the writer stayed at 24 MB/s. On separate machines, `full_size.toml` failed 60,147 reads and `whole_log.toml` 232,819, all as `overloaded`.
The simulator could not show either, because its disks served any number of operations at once.

## Method

Simulated disks now have a throughput, and one queue in the order of arrival. `tests/simulation/storage_overload_test.cc` has three shard servers at a fifteenth of `full_size.toml`.
The figures below are from a variant of it that offers the excess for 20 s, with a split after 8 s, and prints each second. Each is one deterministic run, and any change of the code shifts them by about a fifth.
Constants such as the 192 reads below are not scaled, so the queues in these disks are longer in time than in real ones.

It showed the same picture: after the split the writer was flat for 15 s, and reads waited up to 11 s.

## Causes

The suspects were the admission of appends and of replays, and the confirmation of uploads. **None was involved in the simulator:** no shard lagged, and the long reads did not wait for their LSN.

1. **The flat rate is the largest pressure of the miss queue.** That is 0.75, which leaves the writer a 16th of 1.5 times its best recent rate. 24 MB/s follows from a burst of 256 MB/s. The timed run kept no logs, so this is inferred for it.
2. **Misses starved the merges that make them cheap.** Each store kept 192 reads in the device, and a split doubles the stores. Each step of a merge waited behind all of them. One shard stayed at 34 to 43 layers for 12 s, until one merge ended.
   A store now has 48, unless the event loop is saturated, which is when it needs the large batches.
3. **Slow reads started again without end.** A read holds the in-memory layers of its snapshot, and is cancelled once those have been flushed. It then repeated all its device reads, and lost its turn for a long chain.
   That ends only when the log stops, as the 17 s did. A cancelled read now first caches its page as of the last flush, which needs no in-memory layer. The next attempt has only the newest layers to read.
4. **The client failed reads that it could have queued.** Once a shard's backlog had grown for 10 s by any amount, reads failed after 2 s. The hosts of the failing shards answered about 60 to 85% of their reads.
   That now takes twice the capacity. The cost is that a milder overload leaves a backlog, behind the new reads, which takes up to as long to drain as the overload has lasted.
5. **The writer's control had too little room.** See [the memory account](memory-account.md).

## Results

Cells are the log in MB/s and the longest read in s, during the overload. All columns have the device's scheduler, and predate the return of the merge pacer.

| Disks, MB/s; offered log; variant | Before | 3 | 3, and 2 with 24 reads | **3, and 2 with 48 reads** |
|---|---|---|---|---|
| 60; 8 | 6.3; 2.0 | 6.0; 1.1 | 7.1; 0.7 | 6.9; 0.8 |
| 60; 8; a store of 150 ms | 5.6; 2.4 | 4.7; 8.1 | 6.5; 2.1 | 6.4; 3.0 |
| 30; 16 | 3.1; 2.1 | 3.0; 1.8 | 3.4; 1.1 | 3.9; 1.0 |
| 30; 16; no warm replicas | 2.2; 3.1 | 2.1; 7.9 | 4.5; 1.4 | 3.6; 3.9 |
| 30; 16; one shard has 90% | 1.7; 3.2 | 2.3; 2.0 | 3.2; 1.0 | 3.0; 1.8 |
| 40; 16; the same, and 100 reads/s | 4.8; 1.9, **and 9.8 after it** | 5.1; 1.0 | 5.3; 1.2 | 5.1; 1.3 |
| 15; 16; the same, no warm replicas | 1.5; 2.6 | 1.8; 1.7 | 2.1; 6.6 | 1.8; 4.2 |

Change 3 alone removed the waits after the overload in the sixth row, and is within the noise elsewhere. 24 reads are slightly better than 48 here, but would limit one shard to 24,000 reads/s on a device with a latency of 1 ms.

**Goodput,** on the disks of 60 MB/s. No read failed, and 5 s after the overload the longest took 45 ms, against 30 ms without one.

| Offered, MB/s | 5 | 6 | 7 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| Log, MB/s | 5.1 | 6.1 | 6.6 | 6.9 | 6.8 | 7.2 |
| Its slowest second | 3.7 | 4.9 | 3.6 | 3.6 | 2.4 | 2.7 |
| Longest read, s | 0.5 | 0.4 | 0.4 | 0.8 | 1.2 | 1.0 |

**On a real device,** only `larger_than_memory_half.toml` [has run](merge-pipeline.md#with-the-pacer), with all other changes. No read failed, and the four shard servers together used at most 896 MiB of their 1,024.
The longest read took 0.35 and 0.58 s, and 3.2 s with 3.5 cores of steal. `larger_than_memory.toml`, which offers twice the load, has not run, nor has a comparison of 48 reads with 192.

## Wrong guesses

- The first runs collapsed to 0.6 MB/s. The controller was splitting every second, because a `worker_reads_per_second` of 0 counts as 1, and the verifier's samples were not scaled.
- The miss queue's pressure might be unnecessary beside the device's scheduler. Without it the log was as fast, but reads waited 4 to 14 s, and up to 20 s after the overload.
- Never cancelling a read gave the same as change 3, but has no bound on the memory.

## Open

- The writer is not smooth: its slowest second has a third of the mean. A flush frees its layer at once, and the miss queue's pressure goes from 0 to its maximum within 60 ms of waiting.
- The limit on reads is a count for each store. A window from the device's latency would be better, but `IoWindow` takes a busy loop for a slow device.
- The bases of a flush's images, and the replays of FSM pages, are read as foreground reads. They were more than half of the point reads here, and a fifth on separate machines.
