# The memory budget of a shard server

## Problem

Under overload and failovers, shard servers with `--memory-mib 256` reached 2.1 GB of resident memory,
and kept about 1 GB after the load ([promise check](promise-check.md)).

## Reproduction

Two servers of one worker and 256 MiB, on a loaded VM (load average 50 to 70), each killed once for
4 s. The workload has 1 GiB on 16 shards and 60 MB/s of log, and each second 3,000 current reads, 5,000
reads of history, 300 of map pages and 100 scans of 128 pages. That is more than they can serve, and
some reads time out in every run. Each row is a single run.

| Code | Peak resident MiB of the two servers | Highest sample of allocated MiB |
|---|---|---|
| Before, with the heap profiler | 1,487 and 1,311 | 915 |
| With the changes of 4243c3f | 393 and 541 | 371 |
| The same, with the heap profiler | 460 and 435 | 370 |

## Causes

I suspected the buffers of merges and the prefaulted headroom. A jemalloc profile at the peak showed
neither: **698 of 922 MB were encoded replies**, and 787 of 985 MB in another.

1. A connection stops *reading* once 8 MiB of replies are queued. After a failover, hundreds of scans
   have already been read and wait for replay, and then each builds its megabyte at once. A reply now
   reserves its bytes first (`shard/reply_limiter.h`). The limit is for each connection, so a client that
   does not read its replies delays nobody else.
2. jemalloc keeps freed memory for 120 s, which avoids page faults on the event loops, so one such
   second lasted for minutes. A shorter decay would bring the faults back for every server. A thread
   instead purges only while resident memory is above the budget (`node/heap_limiter.h`).
3. A fifth of a small budget does not cover what is not a cache: merges alone had about 20 MB in a
   profile. The reserve is now at least 128 MiB or half of each worker's part, the prefaulted headroom
   at most a 32nd of the budget, and the inputs of a merge share 2 MiB instead of having 1 MiB each.

These three landed together, and were not measured separately. In the profiles after them, the largest
item beyond the caches was the requests in progress: 33 and 77 MB, for up to 16,384 of each connection.
Above the budget, a worker therefore refuses further reads that would wait (74ccbf9).

`tests/faults/test_memory.py` pauses a server while scans pile up, and allows 1.25 times the budget.
The earlier code fails it with 1,876 MiB.

## Second pass: what the budget did not count

Two servers of one worker and 256 MiB, 8 shards, 12 s of 120 MB/s offered, 3,000 page reads and 20 FSM reads a second. Single
runs on a busy machine (load average 40 to 115), so only the bytes count. The profile is jemalloc's largest sample of the worse server.

| Code | Peak resident MiB | Largest items of the profile, MiB | Failed reads, all of FSM pages |
|---|---|---|---|
| 9118511 | 319 and 333 | | 4 |
| d9585f5: purges start below the budget | 337 and 374 | In-memory layers 156, with a limit of 50 | 4 |
| 46902b6: slow reads restart, caches shrink | 229 and 346 | Blocks and pieces of FSM chains 337; in-memory layers 24 | 41 |
| FSM reads release their layers and blocks | 228 and 250 | In-memory layers 63; pieces of chains 35 | 11 |

1. **Flushed layers stayed alive.** A read holds its snapshot, and one that waits seconds for another shard or for the object store
   holds every in-memory layer of that time. I had expected merges and replies again. The options, of which only the third was built:
   - Charge those layers to the write buffer. One uncached read would then stop appends in an outage.
   - Restart slow reads with a doubling timeout. Reads that wait for a dead service would soon hold everything again.
   - Let the oldest reads keep their snapshots up to half the write buffer, and restart the others (`storage/snapshot_tracker.h`).
2. **That alone made FSM reads worse.** Their images are built slowly on purpose, and were probably restarted again and again.
   Chains grew, and each kept its compressed and decompressed blocks. An FSM read now copies its pieces, and
   releases layers and blocks before it asks other shards.
3. **A cached page takes 10,240 bytes,** jemalloc's size class above 8,192, and was charged about 8,300. It is now charged in full, so
   a budget holds 19% fewer pages than before. Allocating the page apart from its header would win those back.
4. **Purges started at the budget,** and ignored the 25 MiB of code, so the peak was always above it. They now start an eighth below.
5. **Work in progress has no exact size in advance.** Instead of a reservation for each block that a read decompresses, the caches
   shrink while a purge does not help (`storage/cache/cache_trimmer.h`). This landed together with 1, and was not measured alone.

With all five, `overload_memory.toml --duration 50` peaked at 447 and 458 MiB of 512, and no read failed.

The program takes 30 MiB when it is idle, so the least budget of a worker rose from 32 to 128 MiB.

A log server's limits were constants that add up to more than 1 GiB. They are now fractions of a budget (`node/resource_budget.cc`).
In the [outage runs](outages.md), its leader peaked at 685 MiB before, and at 115 to 120 MiB with a budget of 128.

## The cap in tests

The fault tests read each server's `VmHWM` before each signal and at their end, and fail above 1.2 times its budget. That needs no
privileges, unlike a cgroup, and does not count untouched mappings, unlike `ulimit -d`. With 256 MiB, the highest of 58 tests was 0.90
for a shard server and 0.87 for a log server.

## What remains

Layers, replies and fetches are reserved; reads in progress, merges and receive buffers are only absorbed by the reserve and by the
caches. At 128 MiB, one of eight shard servers in the outage runs reached 142 MiB.
