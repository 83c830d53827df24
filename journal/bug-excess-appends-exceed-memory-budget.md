# Excess appends took servers of 128 MiB beyond their budget

Found in the overload runs of the [unreleased work](unreleased-work.md#open), by a model.

## How it showed

- With 60 MB/s of log offered, a shard server of 128 MiB peaked at 1.22 and 1.30 times its budget, in two runs with the heap profiler.
- A log leader had reached 1.15 times its budget in an outage. With 192,000 small appends on 12 connections and no majority, it reached 4.8 times.

## Causes

1. The shard server's largest profile had 90 MB of live allocations, and no single item was beyond its limit. The rest was code, and memory that the allocator
   held. Purges began only 16 MiB below the budget.
2. A waiting append was charged only its content, and nothing once it waited for its commit. The second part was missing from the earlier analysis.

## Fix

1. Below 512 MiB, the heap has no huge pages and no prefaulted headroom, and pool threads have no allocator cache. Purges begin at least 32 MiB below the
   budget. These come from the unreleased work, and were measured only together: 0.91 and 0.99. Its larger reserve was not taken, since it costs a third of the caches.
2. An append is also charged its compressed copy, and 2 KiB until it is answered.

## Tests

`tests/faults/test_excess_appends.py`.

## Cost and limits

A server below 512 MiB takes its page faults on the event loops ([figures](extent-hooks.md)), and one below 256 MiB shrinks its caches earlier.
A log worker of 128 MiB answers `overloaded` beyond 8,192 unanswered appends.

The budget remains soft: merges and reads in progress are not reserved, so a cgroup still needs 1.2 times it. Reads still fail during such an overload.
