# A fourth independent test of the operator's tools

A model that had written none of the system followed the manual on real processes of commit e480a3d9. It found seven bugs, and no wrong page.

| Bug | Trigger |
|---|---|
| [Undone WAL returns](bugs/bug-recovered-branch-takes-undone-wal.md) | A branch replaces its parent; then `--from-archive` and `wal append` |
| [The same without a recovery](bugs/bug-erased-name-ends-branch-guard.md) | A branch is created under the name of a database that is then erased |
| [A move-in without its checks](bugs/bug-recovered-database-skips-move-in-checks.md) | The first compute of a followed database after `--from-archive` |
| [An undone rename](bugs/bug-abandoned-database-takes-name.md) | An older database takes the name of an abandoned one; then another recovery |
| [An abandoned successor](bugs/bug-abandoned-successor-returns.md) | The same with its predecessor, whose disks have returned |
| [A duplicate name](bugs/bug-replaced-name-is-in-use.md) | A database already has another one's `NAME-lost-ID` |
| [A lease of an unreadable LSN](bugs/bug-lease-of-unreadable-lsn-succeeds.md) | The LSN is below the consistency point |

## Found right

Synthetic WAL had the sent pages and sizes as its oracle, and PostgreSQL the rows of its source.

| Test | Count |
|---|---|
| [The check of `--from-archive`](../tools/promise_check/README.md#recovery-from-the-archive), on MinIO | 2 runs: 6 recoveries, 61 successors |
| Its variants on a directory store: killed nodes, one surviving log disk, copies of a running store, branches below a branch point, and windows of 0 to 3 s | 5 runs: 23 recoveries, 245 successors |
| The same with nodes of 0.3.0 and of this version in turn, and rollbacks after each recovery | 2 runs: 10 recoveries, 93 successors |
| Flipped bits in layers whose log is archived, before and after a recovery and just before the deletion of all ancestors; then the erasure of all databases | 3 runs: 6 recoveries |
| `--abandon`, `--adopt`, `--delete` and an omitted branch, each with `--from-archive`, branches of branches and later deletions | 5 sequences |
| The loss of only a parent's or only a branch's log, and then the other's retention, branches, split and deletion | 5 |
| A rolling upgrade from 0.3.0 under pgbench and two followers, a rollback, a second upgrade, the activation and both kinds of recovery, with a lease beyond the window | 1; the recoveries also on PostgreSQL 18 |
| The same after imports, splits and a lease by 0.1.0, 0.2.0 and 0.2.1, whose data this version opened directly; the last two were killed first | 3 of 3 |
| With default settings, every commit of 312 s before a loss is recovered: idle, slow, limited, split, branched and recovered databases | 2 runs, one before the activation |
| `wal append` and `wal follow` of a source that has diverged at equal LSNs, on successors and their branches | 10 refusals |
| Five tokens against 32 commands on their own database, another and a branch | 1 |
| Malformed and extreme values in commands and in the admin API | 43 commands, 467 requests |
| The recipes of the README and of the manual's imports, restores, branches, drains, key rotation and recoveries, as the user `nobody` | 1 |

One of the five runs ended at [an unacknowledged creation](bugs/bug-unacknowledged-changes-need-operator-after-recovery.md). Before version 8 was active, `--from-archive` refused 11 databases with
[a short window](bugs/bug-retention-passes-archive.md), with exit status 1. In a further run, flipped layers stayed damaged; it deleted ancestors and lost unarchived log, so it had no oracle for repairs.

## Not tried, and leads

- A compute or mount as another user than root: the machine gives only root access to `/dev/fuse`.
- A recovery with `--etcd` and `--lost` under this load, and findings during it.
- A read replica of a successor does not start until a primary has made a checkpoint, if the last one precedes the successor's own log. The error says so.
- By reading: `refuse_reads` of a `NAME-lost-ID` does not wait for its backup, so a recovery just afterwards can undo it.
