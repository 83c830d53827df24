# Excess appends took servers of 128 MiB beyond their budget

Found in the overload runs of the [unreleased work](unreleased-work.md#open), by a model. Fixed for log servers, and only reduced for shard servers.

## How it showed

- With 60 MB/s of log offered, a shard server of 128 MiB peaked at 1.22 and 1.30 times its budget, in two runs with the heap profiler.
- A log leader had reached 1.15 times its budget in an outage. With 192,000 small appends on 12 connections and no majority, it reached 4.8 times.

## Causes

1. The shard server's largest profile had 90 MB of live allocations. The rest was code, and memory that the allocator
   held. Purges began only 16 MiB below the budget.
2. A waiting append was charged only its content, and nothing once it waited for its commit. The second part was missing from the earlier analysis.

## Fix

1. Below 512 MiB, the heap has no huge pages and no prefaulted headroom, and pool threads have no allocator cache. Purges begin at least 32 MiB below the
   budget. These come from the unreleased work, and were measured only together: 0.91 to 0.99 in three runs, and 1.08 to 1.15 in four later ones.
2. An append is also charged its compressed copy, and 2 KiB until it is answered. The leader then peaked at 0.52 to 0.54.

## Tests

`tests/faults/test_excess_appends.py`. Its test of the shard server is expected to fail now and then.

## Cost and limits

A server below 512 MiB takes its page faults on the event loops ([figures](extent-hooks.md)), and one below 256 MiB shrinks its caches earlier.
A log worker of 128 MiB answers `overloaded` beyond 8,192 unanswered appends.

## Still open

The first three runs shared their cores with more processes, and I wrongly took them for a fix. A profile of a later run had 105 MB live: 35 of in-memory
layers, 22 of blocks in `read_layer`, although the budget of chains is 8 MiB, and 20 of merges.

| Attempt | Peaks of three runs | Outcome |
|---|---|---|
| Derive all limits from two thirds of a budget of 128 MiB | 0.97, 1.08, 1.09 | Not kept: it costs a third of the caches, and does not reach the budget |
| Charge the windows of FSM entries, which are not metered, to the budget of chains | 1.09, 1.13, 1.22 | Not kept: no gain by itself |

The two were not tried together. Another lead is that permits for long chains expire after 1 s also when only the CPU is short, so their holders accumulate.
