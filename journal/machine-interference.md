# Interference between threads on one machine

## Problem

Beside `main.toml`, even the bare floor server has a read p99 of 2.1 ms and a commit p99 of 4.4, against 0.4 and 0.9 alone. How much of that can the product remove?

All runs are on otherwise idle VMs with 32 AMD EPYC vCPUs, with `--seed 90417` and [the trace](latency-trace.md). No read failed or was wrong.
**No scheduling option gave a repeatable gain.** One priority inversion was found and removed, without a measurable change of the p99.

## Where threads wait

`main.toml` with all files in memory and 1.1 cores of steal. The time is that of all loops of a role in steps above 0.2 ms, during 4 s, in ms:

| Loops | Running | Preempted | Blocked on a futex | Blocked in `recvfrom` |
|---|---|---|---|---|
| Log servers | 1,859 | 28 | 136 | 51 |
| Shard servers | 6,150 | 1,320 | 95 | |
| Generator | 840 | 241 | 9 | 12 |

- About 20 loops and the leader's foreground threads compete for 17 reservable CPUs. The foreground threads wait for a CPU for 0.4 to 0.9 cores, the shard loops for 0.3 to 0.8.
- The guest kernel starts with `sched_vcpu_pack=15` and without halt polling. I take the first for the reason why it [wakes threads on busy CPUs](thread-placement.md), but changed no kernel setting.
- Under 6 ms of the blocked time had the allocator on its stack, and page faults were not among the five largest stacks of any role. So no allocator setting was tried. TLB shootdowns and softirqs were not measured separately.
- The disk sets the commit tail. On one VM, `main.toml` had a commit p50 and p99 of 12 and 590 ms on the disk, and 1.9 and 67 in memory, both with the alternation below.

## Separate runs decide nothing

`main.toml` for 12 s on one VM, with the switches of commit 3c6aca1b. Steal and the disk changed more between the runs than any option could. Times are in ms.

| Variant | MB/s | Read p50; p99 | Commit p50; p99 | Steal | Mean disk write |
|---|---|---|---|---|---|
| Unchanged | 120 | 0.30; 5.2 | 9.2; 283 | 0.27 | 1.5 |
| `SCHED_IDLE` for the background pool | 120 | 0.40; 7.0 | 19; 147 | 1.9 | 2.3 |
| 7 CPUs for that pool alone | 143, with a backlog | 2.2; 655 | 1,769; 3,244 | 5.1 | 0.65 |
| The idle I/O class for paced writes, with `SCHED_IDLE`, 24 shared CPUs and no compression | **57** | 0.22; 1.7 | 28; 6,685 | 0.02 | 4.2 |

The last run stopped committing for over 6 s, while the disk read 687 MB/s. Starvation of the idle class would explain it, but the run has four changes.

## Placements that alternate within one run

Commit fc99acad applies each variant for one second, in turn, and ignores the first quarter of each second. Each has five seconds of a run.
A cell is the median of those seconds' p99s, of reads and of commits, in ms. A backlog can outlast its second, so V8 inherits from V7.
All variants but V0 give the generator's threads that produce WAL and check answers the background priority.

| | Variant | `main`, disk (steal 0.47) | `main`, memory (0.03) | `whole_log`, memory (0.02) |
|---|---|---|---|---|
| V0 | **Unchanged** | 11; 148 | 1.9; 4.9 | 1.9; 4.9 |
| V1 | Only the generator's priority | 6.5; 20 | 2.4; 3.8 | 2.1; 4.0 |
| V2 | `SCHED_IDLE` | 4.2; 31 | 3.7; 7.8 | 1.4; 4.0 |
| V3 | `SCHED_IDLE`; 24 shared CPUs; only polling threads reserve | 5.1; 25 | 2.2; 6.0 | 2.1; 4.1 |
| V4 | 10 CPUs for background threads, 15 for others; only polling threads reserve | 3.3; 36 | 2.5; 4.8 | 1.9; 5.8 |
| V5 | `SCHED_IDLE`; no affinity | 4.1; 25 | 2.5; 5.6 | 1.5; 4.9 |
| V6 | `SCHED_IDLE`; 10 shared CPUs; only loops reserve | 5.2; 69 | 3.7; 11 | 1.8; 4.9 |
| V7 | V6, polling from 8% load | 4.3; 283 | 5.9; 62 | 1.9; 4.9 |
| V8 | 10 CPUs for background threads, 22 for others; no reservation | 12; 60 | 4.2; 8.6 | 1.9; 4.4 |
| V9 | V2; loops without a reservation only on the shared CPUs | 8.5; 122 | 3.4; 7.1 | 1.5; 4.8 |

The seconds of one variant often differ by a factor of 2 to 4, and no variant wins in all columns. V7 cuts the median read from 0.27 to 0.18 ms, and has the worst tails of `main` in memory.
V4 is the best candidate for a longer trial on a disk. V1 lowers the commit p99 in every column, but it changes the benchmark and not the product, so it is not kept.

A second VM, with `main` in memory, nine seconds each and 1.7 cores of steal, gave 6.9; 16 for V0, 4.1; 12 for V1 and 5.8; 18 for V2.

## A wakeup that held a mutex

The stacks of the futex waits ended in libc, and I suspected the four arenas of the allocator. With DWARF unwinding, on 12 busy cores, 2,281 of about 2,300 contended locks of the loops were the mutex of
Boost.Asio's scheduler, and 6 were in the allocator. `post` interrupts `epoll_wait` while it holds that mutex. The woken loop then blocks until the posting thread, often one of low priority, has released it.

a4a777bc wakes the loop through an `eventfd`, without a lock. Alternating each second, with files in memory (commit 63b32aa6):

| Median p99 of a second: reads; commits, ms | Seconds each | Steal | `post` | `eventfd` | Also [frames from the loop](early-frames.md) |
|---|---|---|---|---|---|
| `main`, on the second VM above | 9 | 1.7 | 5.6; 14 | 6.9; 16 | |
| `main` | 15 | 1.4 | 3.3; 8.1 | 3.4; 8.2 | 2.5; 9.8 |
| `whole_log` | 15 | 1.0 | 3.3; 11 | 3.7; 9.4 | 1.4; 9.7 |

So it gains nothing that these runs can show. It stays because a loop must not wait for a background thread. The blocked time was not profiled again.
