# Threads that wait for a CPU

## Problem

The splitting shard's read p99 was 2.4 to 5.8 ms, although a read needs 20 us. I believed that the one
disk was the cause ([read-latency.md](read-latency.md)). It was only one of three.

All runs are of `bench/workloads/main.toml` on an otherwise idle VM with 32 AMD EPYC vCPUs, without TLS
unless stated. A temporary build recorded every loop iteration above 60 us, and the time of each read,
wait and journal write, in shared memory. `perf` samples were then joined to the long iterations by
time. Runs are single, and differ by a factor of two, so only large effects count.

**The deciding run had no disk at all.** With every file in `/dev/shm`, a journal write had a p50 of
0.1 ms and a p99 of 2.9 ms, the scheduler's time slice. The read p99 was 3.5 and 10 ms in two runs. In
the long iterations of shard workers, about a tenth of the samples were at a reschedule interrupt.
A third of the CPUs were idle, but the kernel woke io_uring's workers, the routing thread and the
generator's threads on CPUs where a loop was polling. My explanation is that a halted vCPU counts as
preempted, so that the search for an idle CPU skips it; I did not confirm that.

## Options

| Option | Result |
|---|---|
| Background and I/O threads on other CPUs than the loops | Built earlier; no gain alone. It missed io_uring's workers, the routing thread and the generator |
| `sched_yield` in each empty poll, alone | Read p99 of 1.6 ms against 5.3 on the disk, and 3.5 against 10 in `/dev/shm`, whose second run was profiled. Journal p99 unchanged |
| **A reserved CPU for each polling thread**, everything else on the other CPUs, with the yield and short time slices (4055665) | Kept. The leader's loop was preempted for over 250 us in 0.04 to 0.07% of its time, instead of 0.6% on the disk and 4 to 5% in `/dev/shm`. Its wait for the routing thread fell from a p99 of 230 us to 0 |
| Journal writes from a blocking thread of the I/O pool, with TLS | Worse: write p99 of 4.1 ms against 1.5 with io_uring |
| The same from the polling pool | No better: 1.5 ms on the leader, 3.3 on followers |
| `SCHED_IDLE` for background threads, with TLS | The best single run of its series (read p99 679 us against 1,103), with the lowest floor too. Rejected: flushes would starve beside any other busy program |

4055665 was measured together with writing each layer once ([layer-writes.md](layer-writes.md)). Both
together took the commit p99 from 418 and 2,884 ms to 4.0 and 3.8 ms.

A reservation is a bound abstract socket, so it holds across processes and ends with its owner. A thread
that finds no free CPU sleeps instead of polling, which bounds the polling threads of a machine. The last
CPU is left out: it takes the disk's interrupts, and in a run in which a follower apparently had it,
the followers spent 2.8% of their time in iterations above 500 us, against 0.1%.

## A condition variable that blocks its signaller

Stalls above 2 ms remained, in 0.4 to 0.7% of the shard workers' time. `perf` had 550 samples in them
where 3,401 were due, so the threads were not running. The few samples at a context switch were inside
`pthread_cond_signal`. glibc's signal waits until earlier waiters have left their group, and those were
background threads of low priority that had not been scheduled yet.

77a42b0 hands each job to one worker's semaphore, returns completions through a lock-free list, and lets
workers start the spare threads. The next five runs had such stalls in 0.01 to 0.18% of the time, and
samples for all of it (2,360 of 2,373).

## Pacing the disk

`fio`, three synchronous writers of 100 KB at 1,333/s, beside 358 MB/s of other writes:

| Other writes | Journal p99, us |
|---|---|
| 5 streams of 512 KB | 1,744 |
| 5 streams of 128 KB | 1,056 |
| 5 streams of 64 KB | 757 |
| 1 stream of 512 KB | 757 |

So I cut layer and archive writes into 128 KB, with and without pauses. The first attempt exposed the
[archive's collapse](log-archive.md). After that fix the journal's p99 was 1.8 and 2.4 ms with pacing and
1.5 and 2.1 without, so it was not kept.

## What remains

A journal write has a p99 of 1.2 to 1.9 ms, and the commit floor, without other traffic on its disk, 0.7 ms.
Some runs also have one to three seconds of commits at 40 to 80 ms, most often about 28 s into the run.
The collector's removal of compacted layers is my suspect: the file system discards freed blocks, and
removing 1 GB stalled `fio` for 9 ms. That is not confirmed.

A loop can still overtake the thread that faults the heap in: one run had the leader clear huge pages for
8 ms. `dirty_decay_ms:-1` changed nothing.
