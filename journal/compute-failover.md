# Automatic failover of a compute

## Problem

A review by a model found that nothing failed a compute over. After the loss of its machine, an operator had to start a successor, which served after 23.4 s, with an empty cache.
Every start fenced, so a supervisor that restarted an old compute displaced a healthy one. One option, `--store-timeout`, was the timeout of reads, the lifetime of sessions without a log, and the successor's wait.

## A short lease that ends no session

[An earlier entry](bugs/bug-compute-answers-after-its-successor.md) refused a short lease, because every slow failover of the log would end PostgreSQL. That assumed that an expired lease must end the server. It only has to stop the answers.

| At the lease's end | Effect of a log outage of 3 to 20 s |
|---|---|
| Terminate the server | Every session, unlogged table and cached page is lost |
| Refuse the file system's requests | Unsafe: PostgreSQL answers from shared buffers without a call |
| SIGSTOP to all its processes, and SIGCONT at the next confirmation (chosen) | Queries wait, as commits already did |

The watchdog sends the signals, so this also works while the compute is paused. A suspended server that must end gets SIGKILL for its backends before the postmaster continues.

The price is that reads wait too. So the lease is short only where that buys something: the leader tells the writer that a standby exists, and the writer shortens its lease, first in the watchdog and then in the server record.
A fixed default would have either suspended databases that have no standby, or left a writer that was started without the option at 23 s.

## Who decides

| Option | Objection |
|---|---|
| The standby times the writer's silence, and opens a writer for that epoch | A standby that is paused between the two fences a writer that has returned |
| A lease in etcd | A second arbiter, which can disagree with the log. Commits would depend on etcd |
| The controller | It knows neither the appends nor the announcements |
| The log's leader checks the silence in the step that opens the writer (chosen) | Its memory ends with it, so a new leader counts from its election |

Safety does not rest on that decision. The successor still waits for the server record's lease, but now from the predecessor's last request, which the leader reports. After a takeover that time has already elapsed, so the lease is
waited for once and not twice. A plain start long after a machine's loss also no longer waits. `spec/compute_lease.pml` has the rule, and fails if a new leader counts a silence from before its election.

Silence alone is not enough. A leader that was paused, cut off or without a majority has heard nobody, and the standby's request can be the first to arrive. So the leader also requires that it has answered standbys, with a majority, for the last 2 s.
That costs nothing when only the writer fails.

A switchover needs no new message: a clean stop already removes the server record, and the leader takes that as the end of the lease.

The wait for a compute of release 0.3.0 is deleted. It would have added 1 s whenever the old writer stayed connected as a standby.

## Measured

pgbench scale 30, 8 clients, 64 MB of shared buffers; all processes on 4 cores of a machine with a load average of 100, so the times are upper bounds. From the signal to the first commit on the standby:

| Event | Before | Now |
|---|---|---|
| SIGKILL | An operator, and 23.4 s on another machine | 3.54; 3.41 s, of which 2.8 s are the lease |
| SIGTERM after `CHECKPOINT` | An operator | 0.78; 0.74 s: 0.1 to 0.2 s of shutdown, 0.35 s for the verification of the last written pages and the standby's next request, and 0.2 to 0.3 s for the start |

## What remains

- A paused virtual machine can still answer between its resumption and its watchdog's first step.
- A writer whose machine reaches the log, but no shard or no client, keeps its lease.
- The lease is never lengthened again while a server runs.
