# The promise check with standbys, idle stops, feedback and zones

A model that had written none of the product's code ran this check at 35b755df, on eight cores of a machine with a load average of 100 to 180. It also wrote `check_standbys.py` and the profile `zones`, which nobody else has read.
**No answer was wrong, and no acknowledged write was lost. Four runs of `run_local` violated a rule of availability.** The highest load was 13 MB/s and 1,359 reads/s, far below half of the main job's.

## The simulator

The 5,000 seeds from 28,021,000 on all passed, with 70,676 faults, 1.2 million acknowledged appends and 4.9 million reads.

## New promises

| Promise | Check |
|---|---|
| One standby takes over by itself, and has every commit; its warm cache is never stale | `check_standbys.py`: the ledger's rules, with each session attributed to one PostgreSQL server |
| The old writer commits and answers nothing after a takeover | The same, while it is paused or cut off |
| The failure of a storage node or of the whole log causes no takeover | The count of takeovers across each such fault |
| A connection during an idle stop or a start succeeds | Bursts of sessions around a timeout of 1 s; any error is a violation |
| Feedback keeps a replica's rows, also across failovers | Snapshots of 25 s, with autovacuum every 2 s |
| A client's zone changes no answer and fails no call | The profile `zones`. The controller started 25 moves of leaders to a writer's zone |

## Storage

All runs used MinIO, and all but `network` have its outages or errors among their faults. The load counts only real WAL, and includes the faults.

| Profile and seed | Faults | MB/s; reads/s | Answers | Violations | Planted events reported |
|---|---|---|---|---|---|
| `busy_upgrade 2802`: from 0.4.0, with a rollback of three nodes | 36 | 8.9; 233 | 564,688 | 6 of retention | 32 of 32 |
| `zones 2803` | 23 | 13.3; 1,359 | 627,519 | 2 of retention | 32 of 32 |
| `network 2804` | 33 | Synthetic WAL | 256,617 | 0. Five reads timed out, which the rules permit near faults | Not run |
| `small 2805` | 17 | 5.2; 76 | 306,170 | 5 of retention | Not run |
| `long_outages 2806` | 16 | Synthetic WAL | 152,576 | [1 slow list of forks](bugs/bug-slow-fork-list-after-outages.md) | Not run |
| `ambiguous 2807` | 35 | Synthetic WAL | 364,266 | 0 | Not run |

`archive_recovery` with seed 2805 had 3 recoveries and 31 successors, found no violation, and reported its 14 planted events.

**Retention.** All 13 checks of its progress failed, in one episode for each run. Each fell within a merge of that database, of 14, 23 and 27 s. A merge [holds retention back](bugs/bug-consecutive-merges-stop-retention.md),
as the manual says, and the rule of 15 s has no exception for it. The rule was not changed. The merges of real WAL in `busy_upgrade` took 3 to 36 s; whether that is slower than 0.4.0 on an idle machine was not measured.

In `busy_upgrade`, one cached block failed its CRC after a restart, and was repaired from the store. That server had lost power 85 s earlier, 3 s after the shard's creation, which probably explains it.

## Computes

| Program and seed | Faults | Takeovers | Wakes | Commits | Violations | Planted events reported |
|---|---|---|---|---|---|---|
| `check_standbys 1` | 5 | 2 | 8 | 2,018 | 0 | 14 of 14 |
| `check_standbys 2802` | 55 | 26 | 92 | 18,932 | 9, of the tool | 14 of 14 |
| `check_standbys 2803` | 53 | 20 | 87 | 19,024 | 0 | 14 of 14 |
| `check_standbys 2808` | 26 | 19 | 42 | 6,488 | 0 | 14 of 14 |
| `check_computes 2804` | 14 | | | 13,485 | 0 | 14 of 14 |

- The nine were snapshots that a relation lock cancelled, which the manual permits for a truncating `VACUUM`. The tool now sets `vacuum_truncate = off`, and no snapshot was cancelled after that.
- With `hot_standby_feedback=off` as a planted defect, a run of 30 s reported four cancelled snapshots.
- In seed 2802, the longest gap between commits was 3.4 to 6.8 s after a kill of the writer, 3.7 to 5.7 s after its partition, and 0.6 to 1.5 s in five of six switchovers, and 3.6 s in the other.
- The logs showed [a misleading warning](bugs/bug-feedback-warning-after-server-exit.md).

## Not tried

`loaded` and `loaded_upgrade`, which need 32 cores; standbys during an upgrade, in zones, on S3 or with a large cache; the kill of an idle compute and socket activation; feedback through `wal serve`;
the pause of a whole virtual machine. Nothing counts the reads that a warm replica in the client's zone served.
