# A third independent test of the operator's tools

A model that had written none of the system followed the manual on real processes of commit 79fb639c, with rows of PostgreSQL as the oracle. It found five bugs, all around `--from-archive`, and then repaired them.

| Bug | Trigger | Repeats |
|---|---|---|
| [No recoverable LSN](bugs/bug-retention-passes-archive.md) | A retention window below 5 minutes, and a slow log | 3 of 3 |
| [Repeated IDs](bugs/bug-recoveries-repeat-database-ids.md) | Two recoveries from copies of one store, with empty disks | 3 of 3; wrong rows on a mount in 1 of 1 |
| [An ignored archive](bugs/bug-completed-archive-is-ignored.md) | The copy is completed, and the command repeated | 5 of 5 |
| [Unready log servers](bugs/bug-replaced-database-blocks-node-wait.md) | `NAME-lost-ID` exists | 4 of 4 |
| [A branch that waits](bugs/bug-branch-waits-for-replaced-ancestor.md) | The same, and an LSN below the successor's branch point | 3 of 3 |

## Found right

| Test | Count |
|---|---|
| A recovery just after the start of two drains and a split or merge, under a compute, with 0 to 4 lost log disks; then the drains, `scrub` and `verify` | 21 rounds; in some, the commands had already finished |
| `--from-archive` in a row, after killed runs | 6 recoveries, 8 killed runs |
| `wal follow` and the `follower` service on a successor, whose slot is beyond the archive's end | 2 each, and a pending import |
| `NAME-lost-ID` with its returned disks: a restore, a branch, a refused compute, a rename, a compute and two further recoveries | 1 |
| A missing layer, backup or whole archive that is restored for a second run, with branches of branches | 4 |
| Restores by time and LSN below the branch point of a twice recovered database | 11 |
| 0.3.0 and this version in turn, with imports, branches, renames, splits, deletions, computes and recoveries before the activation | 5 rolling restarts, 4 recoveries, 136 comparisons |
| Idle databases and branches whose retention is at the log's end, after 45 restarts of log servers | 4 databases, 2 recoveries |
| FSM reads beside a window of 1 s, against exports of a database that retains everything | 25 |
| `node drain`, `node remove` and `set-limits` just before a loss of etcd | 1 |
| As the user `nobody` with a umask of 077: a cluster, three kinds of import, `wal follow`, restores, `export`, `verify`, `scrub` and a recovery | 1 |

## Not tried, and leads

- A compute or mount as another user than root: the machine gives only root access to `/dev/fuse`. S3, and PostgreSQL 16 to 18.
- The check of idle parents after a gap in the reports was only read. The stored starts of idle epochs and the deleted replicas in a recovery were run without a revert or an unacknowledged deletion.
- `node drain` of a log server of `NAME-lost-ID` waits for its deletion without naming it.
- If the backup is older than the first publication and the copy lacks the archive's end, `--from-archive` gave no warning although the copy had later layers. Seen once.
- A successor below whose branch point a branch is needed could take the record boundary from the archive of `NAME-lost-ID`.
