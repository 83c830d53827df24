# Appends above a shard server's capacity fail reads

Found by `python3 -m bench.goodput --kind appends`. Open, and without a test.

## How it showed

2% of the reads with a deadline of 1 s failed at twice the capacity, and 20% at five times. Afterwards their p99 stayed at 754 ms instead of 1.4.

## Cause

Not established. The thread pool fell behind, so the FSM resolver's queue overflowed and the write buffer filled. [Backpressure from that queue](../overload.md#open) gained nothing.

## Attempts to reproduce it

`OverloadTest` was given five times its capacity of appends for 12 to 20 s, and reads with a deadline of 1 s. No read failed in any variant.

| Variant | Highest p99 of an interval, ms |
|---|---|
| Its usual options | 222 |
| A write buffer of 4 MiB and a page cache of 512 KiB | 68 |
| That buffer, a cache of 1 MiB and a disk latency of 5 ms | 349 |
| That buffer and a disk latency of 50 ms | 789 |

With 150 FSM reads/s instead, the server answered 48 a second, and 845 failed in 15 s. [The fix of FSM images](bug-queued-reads-exhaust-memory.md#fsm-images-that-never-caught-up) ends that,
and `OverloadTest.ExcessAppendsFailNoFsmRead` fails without it. The benchmark reads no FSM page, so its failures have another cause.

The simulator's cost model does not charge for flushes, compactions or redo on outlines, which are the suspected cause. The benchmark needs an idle machine, and has
not been repeated since [cache misses were bounded](bug-unbounded-cache-misses.md).

A test would need a server whose capacity does not depend on the machine's load, or a simulator that charges for that work.
