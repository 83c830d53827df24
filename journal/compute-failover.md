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

`PAGESTORE_HISTORY_SEED=1` gives `tests/compute/test_standby_history.py` 200 random faults of three computes and the servers. Its 84,586 operations had no lost commit and no stale read. None of the 20 pauses of the log's leader and the
20 kills of a shard server changed the writer. A first such run has no verdict: the checker of stale reads was quadratic, and I ended it after 11 minutes.

## The warm cache

| Option | Objection |
|---|---|
| Save a list of pages, and fetch them after the takeover | The review measured about 100 MB/s: 17 minutes for 100 GB |
| Promote a read replica | It caches what replay touches, not what queries read. Its replay limits the writer's rate, and its written pages can differ from the store's |
| Ask the store at each first use whether the page has changed | That is the round trip to be saved |
| Fetch the writer's pages in advance, and drop those that the log changes (chosen) | The standby reads the whole log |

The writer lists its cache to the log's leader, up to 16,384 pages every 250 ms, which bounds the time on its event loop. The leader keeps only the last list, in memory, because a lost one is repeated in the next pass.
The standby runs the shards' own router over the log, so no second piece of code decides which pages a record changes. It replays nothing. A changed page is fetched again when it is next listed, or when the log pauses for 250 ms,
which it does during the lease before a takeover. A standby that lags does not delay the takeover: its pages are unusable until it has caught up.

`select-only` in the first five seconds after a kill, in thousands a second, with the setup above and a load average of 100 and 60:

| | Before the kill | After the takeover | Pages read from the store |
|---|---|---|---|
| Cold | 37; 13 | 2.9, 4.0, 5.8, 7.9, 7.5; 2.7, 3.5, 5.1, 6.2, 7.5 | All of 32,463; 29,845 |
| Warm | 51; 49 | 16, 26, 28, 36, 41; 10, 17, 26, 39, 48 | 3 of 57,444; 1 of 57,430 |

The loads differ, so only the counts compare. The remaining five seconds are the misses of the kernel's cache, each of which is a FUSE request. They grow with the data that the writer had in memory.

## On an idle machine

Three runs of `bench.compute_takeover --scale 30 --runs 1` at 5b567c86, with PostgreSQL 15, on a VM with 32 EPYC vCPUs. Steal was 0.15, 0.27 and 0.35 s in runs of 45 s. Earlier code has no standby to compare with.

| | Until the first commit, s | Rate before, 1/s | Rates in the first five seconds after it | Pages fetched |
|---|---|---|---|---|
| SIGKILL, `select-only` | 3.03 | 40,346 | 16,988; 25,381; 37,420; 41,559; 42,956 | 4 |
| | 3.06 | 40,284 | 18,110; 24,740; 36,429; 40,132; 39,480 | 4 |
| | 3.05 | 40,755 | 17,047; 23,614; 35,381; 39,098; 40,828 | 4 |
| SIGTERM, `tpcb-like` | 0.56 | 2,263 | 1,984; 2,092; 2,222; 2,410; 2,370 | 2,945 |
| | 0.59 | 2,059 | 1,901; 2,003; 1,999; 2,322; 2,352 | 2,846 |
| | 0.59 | 2,002 | 1,971; 2,230; 2,191; 2,464; 2,461 | 2,731 |

The targets were a takeover in 5 s, 80% of the former rate within 5 s more, and a switchover in 1 s. All are met: the rate passes 80% in the third second. The database has only 450 MiB, and the object store is a directory.

## What remains

- The kernel's cache and the shared buffers start empty.
- A page that the writer has only in its memory is not listed: a new one before its first write, or any if the cache directory is smaller than the memory.
- A paused virtual machine can still answer between its resumption and its watchdog's first step.
- A writer whose machine reaches the log, but no shard or no client, keeps its lease.
- The lease is never lengthened again while a server runs.
