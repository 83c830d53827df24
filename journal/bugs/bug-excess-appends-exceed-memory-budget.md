# Excess appends took servers of 128 MiB beyond their budget

Found in the overload runs of the [unreleased work](../unreleased-work.md#open), by a model. Fixed; for shard servers by measurement, and not by construction.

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

`tests/faults/test_excess_appends.py`, `ChainBudgetTest` and `RefusedFsmWindowTest`. The first passed in most runs before the second fix too, since it allows 1.2 times the budget.

## Cost and limits

A server below 512 MiB takes its page faults on the event loops ([figures](../extent-hooks.md)), and one below 256 MiB shrinks its caches earlier.
A log worker of 128 MiB answers `overloaded` beyond 8,192 unanswered appends.

## Failed attempts

The first three runs shared their cores with more processes, and I wrongly took them for a fix. A profile of a later run had 105 MB live: 35 of in-memory
layers, 22 of blocks in `read_layer`, although the budget of chains is 8 MiB, and 20 of merges.

| Attempt | Peaks of three runs | Outcome |
|---|---|---|
| Derive all limits from two thirds of a budget of 128 MiB | 0.97, 1.08, 1.09 | Not kept: it costs a third of the caches, and does not reach the budget |
| Charge the windows of FSM entries, which are not metered, to the budget of chains | 1.09, 1.13, 1.22 | Not kept: no gain by itself |

The two were not tried together. Another lead is that permits for long chains expire after 1 s also when only the CPU is short, so their holders accumulate.

## Second fix

The code of the program takes 35 MiB, which leaves little of the reserve of 64. Four more profiles showed these holders outside every limit:

| Holder | MiB | Change |
|---|---|---|
| Blocks of finished chains, and of FSM windows | Part of 5 to 14 | A finished chain keeps only its payloads. A window frees each layer's blocks at once, and is charged to the `ChainBudget` while memory is short |
| The 16 whole chains of each shard's round of verification | Up to 10 | A round replays its chains whenever they take a 16th of that budget. So do replays of heap pages while memory is short |
| The pieces of merge steps, which were limited by their encoded size | 4 to 6 | A merge that starts while memory is short also limits their number |
| Holders of expired permits | 1 to 3 | While memory is short, a permit expires only if a fetch is in progress or the disk stalls |

Two clusters shared five cores of a loaded machine. Three runs before the change peaked at 1.03 to 1.13 times the budget, and 16 after it at 0.90 to 0.97, without a failed read.
The changes were measured only together.

Not kept: charging all retired layers to the write buffer while memory is short. It can save 10 MiB, but could pause a stream when no insertion is left to start a flush.
Pausing ingestion was not tried, since memory can be short for reasons that a pause does not end.

The cost is one copy of a finished chain's payloads, and slower FSM lookups while memory is short. A first version took the smaller steps at all times, and
[slowed the recovery after an outage](bug-queued-reads-exhaust-memory.md#with-smaller-batches-of-chains). Received stream frames, up to 12 MiB in these profiles, are still not charged.
