# Independent test of deferred repairs and append admission, and the promise check of version 9

A model that had written none of this code ran these tests, on six cores of an overloaded machine. The times show only that nothing hung.

## Finds

- [A shard server that was down delayed the repair of logs](bugs/bug-deferred-repair-leaves-log-degraded.md). Fixed.
- [The restart of a second log server stops deferred logs](bugs/bug-restart-stops-deferred-logs.md). Fixed for planned stops.

## The promise check

| Profile and seed | Faults | Real WAL | Answers | Violations | Planted events reported |
|---|---|---|---|---|---|
| `upgrade 1`, first run | 45 | 1.6 MB/s | 583,243 | 1, of the tool | Not run |
| `upgrade 1` | 43 | 1.5 MB/s | 510,407 | 0 | 20 of 20; 11 of 12, and 12 after the second repair below |
| `busy_upgrade 2`, a new profile | 38 | 10.6 MB/s | 562,698 | 0 | 20 of 20; 12 of 12 |
| `overlap 2` | 26 | 4.3 MB/s | 579,695 | 0 | 20 of 20; 12 of 12 |
| `long_outages 1` | 12 | None | 174,484 | 0 | Not run |
| `slow_store 2` | 51 | None | 126,156 | 0 | Not run |
| `ambiguous 2` | 31 | None | 429,499 | 0 | Not run |
| `divergent 1` | 47 | None | 678,794 | 0 | Not run |

The runs had 130 to 170 s of faults. The first run and `overlap` preceded the fix above. No run has enough databases for a deferral.

The tool needed two repairs:

- The violation was "no direct probe was answered". The prober could not decode a route of version 8, which lacks `import_state`.
- The planted refusal within the retention window had copied a read below the point of a new branch with a window of 1 s, where a refusal is permitted. It now copies a read at an acknowledged LSN.

In `busy_upgrade` the cores were 97 to 98% busy. Five reads of FSM pages took 8.5 to 22 s during consecutive faults, the longest after the loss of all shard disks; no other read took over 7 s.
The rules permit that. Their cause was not traced, and they were not compared with 0.4.0.

## What held on real processes

With 540 or 760 idle databases, a killed log server and a killed shard server:

- A branch, a forced deletion, a split, `database usage`, `verify` and a lease each took at most 1.5 s, before and after a controller takeover. `restore` took 0.7 s.
- Clients that had opened their database before the fault read and appended correctly, also on a branch of an idle parent. All commit LSNs and pages were those that had been acknowledged.

Three writers with appends of 8 KiB to 5 MB ran through 21 faults of 0.25 to 14 s: pauses of both followers, with and without the controller, of all log servers and of the shard server; held flushes and compactions; a rate limit.
No append failed, each writer's next acknowledgement came within 0.35 s of the fault's end, and all pages were right after 1.4 GiB of log.

## Changed tests

| Change | Verdict |
|---|---|
| `RoutesOfIdleDatabasesAreSentInBatchesAfterTheLossOfAZone` became `FleetFailoverTest` | Stricter on order and transactions, and weaker in two points. Nothing bounds the number of `UpdateRoutesRequest`s. A route counts as delivered once any server has it, and not every primary. Both have since been restored: each server gets at most one request for a transaction, and the leader and every primary must have the route |
| `FleetTest` without the deferral | Its bounds are unchanged, but it no longer runs the default options |
| `SlowDatabaseTest`, a disk latency of 1,500 ms | As strict: the read must still succeed after over 6 s. It now waits for its own replay, and not behind others as the test's name says |
| The tests of 814cc3cc | As strict. `ShardCreditTest` keeps every bound, and `AppendAdmissionTest` and the new test of `StreamServer` together cover the three deleted tests of throttling |
| The tests of 6d35764d and d217d311 for an active version 7, or for programs of 0.3.0 | Rightly deleted, since neither can run with this release. The remaining variants are as strict |
| `test_origin_commit.py` | Slightly weaker: a hook now imitates what a cluster of version 7 stored |
| Eight `simulated_open_seed` tests | Deleted without a replacement, so their open bugs lost these expected failures |

## Not tried

`loaded` and `loaded_upgrade`, which need 32 cores; `check_computes` and `archive_recovery`; a full journal as the paused consumer; the expiry of the deferral after 60 s on real processes.
The adaptive suspicion, the admission of replays and the confirmation of a split's load had no test of their own here; they only ran within the promise check.
