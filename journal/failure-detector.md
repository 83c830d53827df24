# Detecting failed servers in 300 ms

## Problem

Commits must resume within 1 s of losing a log leader, which leaves about 300 ms for detection. Stalls
of that length are common on a loaded machine, and a false suspicion of one log server rewrites up to
10,000 records.

## Design

Each server gets one ping in 100 ms, and its workers take turns, so the controller's work does not
grow with the worker count. Silence is counted in the detector's own ticks, each limited to 62.5 ms.
The response is graded by cost: leaderships and promotions after 0.3 s, shards after 2 s, log replicas
after 5 minutes.

## What the tests found

One simulator test pauses the controller for 10 s, then all servers for 1 s, and expects no failover.

| Version | Needless leader changes |
|---|---|
| Own ticks, and a timeout five times as long while most servers are late | 2 |
| The longer timeout lasts 300 ms more, because servers recover one by one | 1 |
| A ping's timer counts only if the detector's ticks agree | 1; a wrong guess at the cause, kept because a paused process can run the timer before it reads the reply |
| A closed channel counts as a refusal only if a new connection fails too | 0 |

Pings share a channel with other calls, and the 1 s timeout of one of those had closed it.

On real processes, the append of a 100 MB record stalled each new leader beyond the timeout and never
committed. A server that answers late therefore gets the longer timeout for 10 s. The first form of
that rule looked at the silence of one worker, which exceeds 300 ms by design from four workers on;
it now looks at the server's.

## Figures

Real processes, three runs at load average 69 on 32 cores, including the start of the command:

| Fault | Command | Seconds |
|---|---|---|
| `kill -9` of the log leader | `database show` | 0.09, 0.14, 0.09 |
| SIGSTOP of the log leader | `database show` | 3.06, 1.07, 3.05 |
| `kill -9` of a shard server, no warm replica | `verify` of 546 pages | 2.20, 2.21, 2.22 |

The second row is the client's doing: its status call has a timeout of 1 s, and the retry, with 2 s,
could leave before the new route had arrived. With a wait for the route it is 1.04 s in all three
runs, at load average 45. Appends notice silence by themselves, and resume within 1 s in the
simulator's test.

## Leaders of busy logs

A paused leader cost 274 ms in `failover.toml` at 6% of its size, and 355 ms at its full size. The target is 200 ms.

| Option | Outcome |
|---|---|
| A suspicion timeout of 100 ms | Not built. Stalls of that length are common, and each would cause up to 10,000 elections |
| The writer reports the stall | Not built. A writer cannot tell a pause from backpressure or from its own link |
| **The controller probes the leaders of busy logs every 10 ms** | Kept |

A probe is overdue after 30 ms plus twice its recent peak round trip, so a noisy or distant server gets more time. The controller then reads the followers'
commit indexes twice, 30 ms apart. It appoints the next member only if all answer and none has advanced. That spares a leader with a full link,
and one that only the controller cannot reach. A log is treated so at most once a minute, because of the 100 MB record above.
In the simulator the longest commit after a pause is below 130 ms. With real processes at 6% of that load it was 117 ms, against 302 ms for 54e35782:
one run of each, side by side on a busy machine.

## A shard server that resumes

In `whole_log_paused.toml` the read p99 was 11 ms in the second of the pause, and 113 ms in that of the resumption. By the code, the resumed secondary
takes its share of the reads again while it is 360 MB behind, because its queued frames are marked as live. It now declines a shared read that is over
16 MiB ahead of it. A client also shares no read with a server for as long as that was silent, up to 2 s. Avoiding such a server for all reads would
have broken `ClientTest.ReadsReturnToPrimaryAfterPause`, and a shard with little log needs no delay.

**That did not remove the stall:** on an idle VM at a4a777bc, the read p99 in the second of the resumption was still 96 ms. [main-job-steps.md](main-job-steps.md) has a later run.
