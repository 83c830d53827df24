# Which threads poll

## Problem

A thread polled whenever its events were less than 1 ms apart. Every append reaches every worker, so the main job kept 14 threads
polling, at any log rate. Its servers used 17 cores, and 12 at a hundredth of the load.

## Options

`pagestore bench --workload bench/workloads/main.toml --duration 12` on an otherwise idle VM with 32 AMD EPYC vCPUs, with TLS. Commit
bcc44e0 has a switch for each variant. They ran alternately, three times each. Latencies are in microseconds, for reads of all shards.

| Variant | Server cores | Read p50 | Read p99 | Commit p50 | Steal, cores |
|---|---|---|---|---|---|
| Poll while events are frequent | 18.0, 16.8, 16.9 | 191, 151, 199 | 1,759, 735, 1,759 | 1,359, 1,183, 1,375 | 0.5, 0.1, 0.4 |
| Poll from a load of 45% down to 30% | 12.8, 12.9, 12.4 | 295, 259, 419 | 2,175, 2,047, 4,095 | 2,111, 1,823, 2,559 | 0.1, 0.0, 0.4 |
| **The same, and a sleeping thread keeps a reserved CPU** | 12.4, 12.9, 12.2 | 245, 229, 221 | 1,743, 1,327, 1,151 | 1,535, 1,695, 1,471 | 0.1, 0.1, 0.0 |
| Also: background threads look for jobs on a timer | 12.6, 12.9, 12.8 | 243, 295, 245 | 1,407, 2,303, 1,743 | 1,519, 1,871, 1,535 | 0.1, 0.2, 0.1 |
| Also: one thread routes and sends for the leader | 13.1, 12.2, 12.9 | 255, 2,559, 331 | 1,375, 20,991, 2,783 | 1,423, 35,327, 2,239 | 0.0, 4.4, 0.1 |
| Also: poll from 25% down to 15% | 15.6, 15.9, 15.8 | 171, 543, 231 | 1,311, 6,719, 1,391 | 1,103, 5,951, 1,311 | 0.0, 3.0, 0.1 |

The third row saves 4.7 cores and costs about 50 us at the median of a read, and 250 us at that of a commit. The ranges of
the p99 overlap. The next two rows show no gain, so they are not kept.

The load is the thread's CPU time without its empty polls. A client that waits for each reply causes little load, but a wakeup would
take its call from 14 to 90 us ([system-runtime.md](system-runtime.md)). So a thread also polls while 90% of the time passes in gaps of
at most 200 us.

## The threshold

With 45%, the main job's split read p99 was far above that of 0.1.0. Single runs of the same command on another idle VM, in milliseconds:

| Polling starts, stops at | Server cores | Read p99 | Split read p99 | Commit p50 | Commit p99 | Steal, cores |
|---|---|---|---|---|---|---|
| 45%, 30% | 14.4, 14.1 | 12.9, 7.4 | 47, 22 | 3.7, 1.3 | 283, 127 | 2.4, 0.5 |
| **12%, 5% (kept)** | 19.3, 18.6 | 2.7, 2.7 | 10, 10 | 1.1, 0.9 | 33, 143 | 0.5, 0.3 |
| Any load | 19.2 | 3.2 | 10 | 0.9 | 94 | 0.5 |
| Release 0.1.0, whose benchmark runs no floors beside the load | 18.1 | 0.8 | 0.6 | 0.7 | 5.9 | Not recorded |

Latency matters more than cores, and neither threshold reaches 8 cores. Polling explains only part of the regression. In the three runs with a timeline, the
commit p99 was 95 to 156 ms in the second of the split, and at most 23 ms in the others. Its cause is unknown.

The threshold later became 40%; see [fan-out.md](fan-out.md).

## Wrong guesses

- I expected 7 cores, from a profile with 5.4 cores of work. A later profile, on a busy machine, had 2.7 cores in background threads alone, 0.85
  of them in redo on page outlines. The shard workers' load is close to the threshold, so most of them still poll.
- I expected the reservation to matter only to a polling thread. Without one, a sleeping thread had a p99 half as high again.
- Background jobs without a wakeup were meant to shorten the loop's worst iterations. Any such effect is below the spread of these runs.
