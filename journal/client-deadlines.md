# Deadlines, probes and a retry budget in the clients

## Problem

These were measured on release 0.1.0.

- Each attempt had its own timeout. A C++ read with a timeout of 30 s blocked for 144 s when its two replicas became
  unreachable in turn.
- Every pending read retried by itself, at least every 50 ms. With the shard servers down and 5,000 reads/s, the same client's
  commits stalled for 13 s.
- The Python client refused a future LSN after 7 s, and waited 8 s for a silent server.
- The last seed's `no handler` replaced the controller's error.

## Design

| Need | Chosen | Not built |
|---|---|---|
| A call ends in time | One deadline for the call. Each frame carries the time that remains | An absolute time in the frame, which would depend on clocks |
| Tell a slow request from a paused server | A probe on the same connection once a reply is overdue. Any frame counts as its answer | A short timeout for each attempt, which repeats every read that waits for replay |
| An outage costs no CPU | One probe for each server. Only the first blocked read of a shard looks for a replica | A longer backoff, which delays the recovery and still grows with the pending reads |
| Retries do not multiply load | One token for 20 requests, shared by retries and hedges. Failover needs none | A budget for failover too: at 20,000 reads/s, the reads of 10 ms exceed the 100 tokens |

The Python client has one call in flight, so it needs deadlines and probes but no budget. Reads that a server refuses for
overload have a [throttle](overload.md) in place of the budget.

## Results

`src/client/client_test.cc` checks these bounds in the simulator, and `tests/clients/test_deadlines.py` checks both clients
against real processes.

| Case | Bound |
|---|---|
| Both replicas become unreachable in turn | 30,000 ms, within 1 ms |
| The primary is killed, paused or cut off, with a warm replica | 35 ms |
| The same with a cold replica | 320 ms |
| 10,000 reads wait through 10 s of an outage | Fewer than 20,000 events |

In `shard_outage.toml`, the highest commit p99 of a second during the outage of 20 s was 19 ms. That is one run on 6 CPUs, beside
other benchmarks.

## Shared primitives

`runtime/retry.h`, `concurrency.h` and `position_waiters.h` replace the copies. Two kinds of code keep their own form.

- Loops that supervise a stream or a task use `Backoff` directly. They have no result and no deadline, and reset the delay on progress.
- The log leader's waiters expire by one periodic timer. `PositionWaiters::wait_until` would add a timer and a coroutine to each append.
