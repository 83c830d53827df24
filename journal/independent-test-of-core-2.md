# A second independent test of the core

A model tested the unchanged programs of 6b94d952, as separate processes. The load average was 80 to 100 on 32 cores, so no timing is a measurement.
Its scripts are not in the repository, apart from the profile `upgrade` of `tools/promise_check`.

## Finds

| Find | Class | Needs |
|---|---|---|
| [A delayed deletion ignores a new writer at version 8](bugs/bug-delayed-deletion-ignores-writer.md) | Loss | An outage of etcd, or a paused shard server |
| [A former disk passes as current](bugs/bug-former-disk-passes-as-current.md) | Loss | Two rollbacks of one server, a lost disk and a stopped replica |
| [A writer commits to `NAME-lost-ID`](bugs/bug-writer-commits-to-replaced-database.md) | Loss | `--from-archive` with a gap, and a client without a controller |

## Recorded load

16 runs of `tools/promise_check` had 408 faults and 5.6 million checked answers, and no wrong answer or lost append.
The profiles were `swapped_disks`, `metadata`, `branches`, `newest_barriers`, `damaged_disks`, `tiny_appends`, `identity_logs`, `two_disks`, `ambiguous`, `dense_barriers`, `overlap`, `partitions`, `large`, and three times `upgrade`.

The test added [`upgrade`](../tools/promise_check/README.md#profiles): a rolling upgrade from 0.3.0 under faults, a rollback of three nodes, and the activation.
Without `PROMISE_CHECK_WIRE_VERSION=7`, the direct probes crashed in two of the three runs; the other recorders continued.

| The checkers also reported | Assessment |
|---|---|
| A shard server at 1.29 times its 128 MiB (`newest_barriers`) | A known issue |
| Retention lagged by over 15 s (`overlap`, `partitions`), and one read took 19.5 s among overlapping faults | Not diagnosed; the README lists similar delays on loaded machines |
| A leased LSN could not be branched (`upgrade`) | The documented limit for a branch of a branch; the checker does not know it |
| A 17th run (`metadata`) stopped at a recovery that needed `--abandon` | A known issue. The check now passes that option |

## Found right

| Subject | Result |
|---|---|
| The journal's end in etcd, stopped logs, returned disks, kills during a start | 4 random runs had 226 checks of serving logs, 243 of stopped ones and 63 resumptions. None was shorter, and none stayed stopped on two current disks |
| Recycling, restarts and a scrub after skips of up to 26 segments | 1 run, no loss or false damage |
| The commit LSN at a parent's deletion | 3 of 3 refusals, apart from the first find |

## Listed leads

| Lead | Outcome |
|---|---|
| A writer commits to `NAME-lost-ID` | Reproduced: the third find |
| `node wait` returns early | Not reproduced: 27 erased or exchanged disks, 24 databases, 7,583 appends, with killed and paused controllers |
| A stalled `durable-end` | Not reproduced: 10 rounds of stalls and `EIO`, each with a kill and damage above the ends |
| A follower without an end in etcd | All three running servers detected a rollback after the activation. Two that were stopped across the activation did not, but the log stopped. A loss was not shown |
| Seed 5036578, and the chains of the newest-version cache | 1.17 million right answers in `newest_barriers`, with up to 1,125 cache files. That load has no VM pages, so it does not refute the seed |
| A long tail with only the archive | Not tried; it is a known issue |
| Three rolled-back disks refuse `--from-archive` | Not tried; `src/recovery/troubleshooting.md` documents the step |

Not tried: the late hand-over, a manifest from an older backup, a store replaced twice, the upgrade on a full disk, `--lost` during a replay, changed layouts in an upgrade,
clocks of different rates, the fixes without a test, and the read-back's leads. The leads of computes, WAL sources and the other recoveries were outside this test.

## New leads, by reading

- A replica that is incomplete when etcd has no record, as after `metadata recover` or an upgrade, gets the end 0. Any older copy of its disk then passes for that log. It is [fixed](bugs/bug-stopped-log-without-copy-accepts-old-disk.md).
- Beside a stopped log, a rollback within one segment leaves no damage in the journal. A kill between the first checkpoints and `load_routes` then forgets the rollback for logs that the disk lacks.
- `find_writer_connection` ignores log servers that do not answer. A library writer that is partitioned together with its former leader is probably [missed](bugs/bug-delete-guard-misses-idle-writer.md).
