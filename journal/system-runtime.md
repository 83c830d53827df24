# The system runtime

**Problem.** A read should take about 0.3 ms at the 99th percentile, and a bare loopback round trip
between two sleeping threads already takes 80 to 95 us. The loop may add almost nothing, and no disk
operation or background job may hold it up.

**Design.** One Boost.Asio `io_context` per thread on epoll, stepped one handler at a time, so that
posted callbacks, one `sendmsg` per connection and the io_uring submission follow each event in a
fixed order. Timers are in an own heap; the kernel's timer is reprogrammed only when the first
deadline moves earlier, so the timeout of a call costs no system call.

## Measurements

`runtime_benchmark` with jemalloc preloaded, one-second runs on a 32-vCPU AMD EPYC VM with a load
average of 13 from other work, nothing pinned. The network floors come from an earlier run of a bare
epoll program with pinned threads and no checksum or encoding; the disk floors from fio directly
after the benchmark.

| Case | Runtime | Floor |
|---|---|---|
| RPC, 8 KiB reply, both sides sleep: p50; p99 | 90; 236 us | 80-95; 136-153 us |
| both sides poll: p50; p99 | 14; 21 us | 16; 25 us |
| 8 connections, depth 1, one server core | 43,000/s | 41,000-50,000/s |
| 4 connections, depth 32, one server core | 370,000/s (2.7 us a reply) | 490,000-537,000/s |
| direct 8 KiB read, depth 1: p50; p99 | 87; 134 us | 65; 119 us |
| direct `write_durably`, 4 KiB: p50 | 194 us | 90 us |
| 64 KiB | 169 us | 140 us |
| 1 MiB | 883 us | 465 us |
| cached 8 KiB read | 2.0 us | 2.7 us (`pread`, earlier run) |

An earlier run with glibc's allocator gave 261,000/s at depth 32, and 272, 284 and 934 us for the
writes. The p99 of a durable write was between 0.4 and 5 ms in both programs, depending on other
users of the disk. The 1 MiB write pays for a thread handoff and an aligned copy. Polling is worth
more than everything else here: it removes 76 of the 90 us.

## Options tried

**Priorities.** Depth-1 RPC beside four offloaded busy loops, all confined to two CPUs, three
alternating runs each.

| Variant | Calls/s | p99 us | p99.9 us |
|---|---|---|---|
| equal priorities | 12,500-14,000 | 70-85 | 6,800-8,000 |
| 200 us time slice for the loop (`sched_setattr`) | 3,600-15,500 | 2,400-3,500 | 4,000 |
| background `SCHED_BATCH`, nice +10 | 26,600-32,700 | 62-80 | 130-3,100 |
| both | 32,100-40,300 | 45-61 | 145-2,200 |

I expected the short slice to be the main gain, since it lets a waking thread preempt. Alone it made
p99 thirty times worse, and with the low priority the ranges overlap, so it was removed (commit
8998d01 has it). `SCHED_IDLE` was not tried: polling loops would starve flushes and compactions.

**Size of an io_uring submission.** Direct 8 KiB reads at depth 32, three alternating runs; fio,
which submits one at a time, gave 132,000/s.

| Operations per submission | Reads/s | CPU us per read |
|---|---|---|
| all that are queued | 67,000-69,000 | 6.6-7.2 |
| 8 | 81,000-102,000 | 6.3-7.2 |
| 4 (chosen) | 93,000-101,000 | 6.0-7.5 |
| 1 | 84,000-108,000 | 7.2-9.1 |

One large submission saves system calls but no CPU time, and the device idles while it is prepared.

**Timers.** With a timer slack of 1 ns, a 500 us sleep still takes 547 us at the median, because the
CPU must wake. A polling loop therefore wakes 60 us early and polls: 501 us, and 551 us at p99.

## Bugs that the tests found

- The codec accepted a signed value beyond its type's range, and a tenth varint byte with extra bits.
- `Signal::wait` kept abandoned waiters without bound (found by reading, while writing the
  cancellation test).
