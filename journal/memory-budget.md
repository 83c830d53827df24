# The memory budget of a shard server

## Problem

Under overload and failovers, shard servers with `--memory-mib 256` reached 2.1 GB of resident memory,
and kept about 1 GB after the load ([promise check](promise-check.md#what-remains)).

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

## What remains

The budget is not a hard limit. It does not count the replies of many connections together, and the
chain of an FSM read has no bound other than the interval of its images. Log servers have no budget.
