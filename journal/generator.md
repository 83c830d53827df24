# The generator: an oracle at one million records per second

## Problem

The main job needs 120 MB/s of valid WAL, about 950,000 records/s, on a 4 GiB model, with before and after digests for every
record and an expected value for every read. The store's read latency is a few hundred microseconds, so the generator may
add only a few. A digest reads the whole 8 KB page, which costs over 1 µs for a page that is not in the CPU cache, so one
thread cannot do it. But every page holds the LSN of its last record, and LSNs are serial.

## Choices

**LSNs after generation.** Partitions own disjoint relations, so their map pages are disjoint too, and they generate with
`pd_lsn = 0`. The digest is a CRC and therefore linear: the sequencer adds the LSN's contribution with eight table lookups,
without the page. The one exception is an empty map page, which masking clears together with its LSN. Partitioning by block
was not built, because the partitions would share VM, FSM and upper B-tree pages. The cost of partitioning by relation is a
milder hottest page: with four partitions it gets 1 to 2% of the records (estimated from the Zipf weights), where pgbench's
gets 16%. `threads = 1` with a higher exponent covers that case.

**Expected values are captured, not looked up.** Each append carries three times the reads that its interval needs, with
their digests at its end LSN. A digest history per page was the alternative, and was not built: it needs locks between the
generating and checking threads, and long searches on hot pages. Captured probes need no shared state. Their cost is that
reads repeat pages while commits stall.

**Bounded size with splits.** An index that never stops splitting grows. The main indexes stop at 125% and delete entries
instead; short-lived tables with 568-byte keys keep splits at all levels, new roots, truncation and drops in the log.

## Speed of one partition

1 GiB model, the main job's mix, digests on, one thread including the sequencer. The four programs ran side by side, six
times with three samples each, on a 32-core VM with other load.

| Version | MB/s: minimum, median, maximum |
|---|---|
| Pages in a `std::deque` | 62, 73, 92 |
| Huge pages alone | 66, 94, 103 |
| Prefetch of the whole page alone | 79, 86, 108 |
| Both (kept) | 76, 102, 123 |

A wrong conclusion on the way: three alternating runs, one program at a time, showed no gain from huge pages, and they were
removed. The load of the machine varied more between runs than the versions differ. Running them at the same time showed
the gain. Without digests the last version reached 179 to 195 MB/s; they stay on.

The model agreed with the reference replayer on the first run of its tests, on all forks and all record digests.

## The first run of the main job collapsed in the client

At a tenth of the scale the first run was clean. At full rate, reads fell from 20,000/s to about 1,000/s and never
recovered, and 229,674 of them failed with timeouts. The first guess was the replay of long delta chains on the hot shard.
A profile refuted it: all shard servers together used one core, and the generator's event loop was in
`ShardCaller::call` and the timer queue.

Every read older than 5 ms woke up every 50 ms to look for another replica. After one stall, up to 100,000 outstanding reads
made two million timer events per second, and the loop gave I/O only 200 µs between two batches of timers, so replies were
not read and more reads became overdue. Three changes were made together, and not measured apart:

- The polling interval of overdue reads grows with their number, which bounds the polls at 50,000/s.
- The loop gives I/O up to twice the duration of the previous batch of timers.
- The generator sends up to eight overdue appends in one iteration instead of one.

The same workload on 1 GiB then sustained 20,000 reads/s with no failure.

## Failed reads on an oversubscribed machine

With a load average of 76 to 92 on 32 cores, a later run of the main job had 144,701 failed reads and no wrong one. The
reported errors were timeouts of the hot shard, whose replay was more than 5 s behind. From the code, not from a measurement:
the writer is throttled by bytes of lag and not by time, and a subscriber that once makes no progress for 1.5 s does not
throttle it again until it has caught up. That was left unchanged, because it also keeps a returning server from stalling
commits.
