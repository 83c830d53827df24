# Admission, the client's throttle and shares

## Problem

On release 0.1.0, after 30 s above the capacity, ordinary reads recovered in 30 to 40 s. With 20 FSM reads a second, three
quarters of all reads failed, and still did 90 s later. A queued read had no deadline, and the writer was slowed only at a lag of 0.5 s.
[fsm-entries.md](fsm-entries.md) has the FSM's part, and [client-deadlines.md](client-deadlines.md) that of retries.

## Design

- **A queue's limit is a time.** The cost of a read varies by orders of magnitude, so each queue measures its own rate. A burst may queue for
  1 s, and a lasting excess for 10 ms or 512 reads.
- **The client holds the excess.** A refusal costs the server about a fifth of an answer, so at five times the capacity it
  would do little else. After a refusal, each answer allows 1.0625 further reads.
- **A saturated loop paces the writer** just below the shard's rate. A short window of lag would stop commits at each pause of the shard.
- **Reads and background work get a share of the time** that the loop spends on other work.

## How long a refused read waits

The workload is `shard_outage.toml`: 100,000 reads with a timeout of 30 s wait through an outage of 20 s. Each row is one run.

| Rule | Machine | Failed reads |
|---|---|---|
| Retry within the budget, and fail after 3 s (ade3ff9) | Busy | 58,181 |
| Queue for credit by deadline, and fail early only if the backlog has grown for 10 s (kept) | Busy | 0 |
| The same | 6 CPUs beside other benchmarks | 89, at their deadlines |

The first rule had been tested only under lasting overload. Waiting until the deadline in every case was not built: at five times
the capacity it leaves a backlog that saturates the server for a further 30 s.

In the third row the backlog took 25 s to drain. A queued read is below the one cached version of a hot page, and so replayed it from
an image. With a second cached version (b596179), the backlog of an outage of 15 s took 6 s on a busy machine.

The limit of 10 s failed about 3,000 reads in each of three failovers on a busy machine. A cold replica answered fewer reads than arrived, so
the backlog was larger than at the first refusal. The limit now applies only if the client's own rate has risen, and is 30 s otherwise.
With half the capacity for 14 s, the client's test fails no read instead of 6,707. The cost is a longer backlog in a client whose
shard is overloaded by other clients. Detecting the failover instead was rejected: to a client, a cut looks like a migration.

## Goodput in the simulator

`tests/simulation/overload_test.cc` makes work 50 times as slow. The figures are answered reads a second.

| Offered | 1,980 | 2,340 | 9,000 |
|---|---|---|---|
| Admission and throttle | 1,980 | 1,443 | 1,430 |
| With the second cached version | 1,980 | 2,080 | 2,101 |

Admission alone thus lost 28%, because queueing made each read more expensive.

The simulator reproduces the collapse. With admission, the server's deadlines and the throttle removed by a temporary patch, an offered
9,000 reads/s got 120 answers a second. No read was answered in the 10 s after the load had returned to 300.

## Wrong guesses

- **Any expired deadline indicates overload.** One expired call left the shard without credit, which stalled the next read. One that
  expired in an outage made that look like a sustained overload, and 2,863 of 3,000 reads failed in the simulator. An account now starts with 32
  credits, ignores outages, and ends after 1 s without a reply.
- **An iteration of the loop is short.** The shares were capped at 0.5 ms, and the image builder prepared one key in each iteration.
  On a worker that got half of a CPU, 231 queued reads needed 0.8 s. The caps are now 10 ms and 3 ms. That change and the pacing by lag
  have unit tests, but no separate measurement.
- **A high priority makes a busy machine usable.** The worker still waited for a CPU for 50 to 65% of the time. Several runs that
  looked like a collapse of the loop measured that.

## Open

[earlier-figures.md](earlier-figures.md#goodput) has the measured goodput. Under excess appends it varies between 46 and 89 MB/s from one step
to the next, and reads stay slow after the overload. The cause has not been profiled on an idle machine. On the busy one, the
thread pool fell behind, so the queue of redo on outlines overflowed and the write buffer filled. The writer is not slowed for the former.

## Backpressure from the FSM resolver

An overflow of the resolver's queue drops all outlines, so I let that queue raise the compaction pressure between 25% and 75% of its limit. One pair of
`bench.goodput --kind appends` runs, at a load average near 100, gave a goodput of 0.36 without it and 0.45 with it after 20 s of overload. The steps
of the sweep differed by more, in both directions. That shows no gain, so it is not kept.
