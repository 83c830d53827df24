# An independent test of the operator's tools of 0.3.0

A model that had written none of the system tested recoveries, `scrub` and `audit` on real processes of release 0.3.0. It found ten bugs.

| Area | Bugs |
|---|---|
| Loss of log disks | [A leader removes a voter without a majority](bugs/bug-leader-removes-voter-without-majority.md), and [`--from-archive` skips that log](bugs/bug-archive-recovery-skips-log-with-two-voters.md) |
| `metadata recover` | [As root](bugs/bug-recovery-as-root-stops-archiving.md), [a branch without its manifest](bugs/bug-recovery-refuses-branch-without-manifest.md), [a draining server](bugs/bug-archive-recovery-waits-for-drained-server.md), [an undone repair](bugs/bug-archive-recovery-undoes-repair.md) |
| `scrub` | It skipped [a lost server's shards](bugs/bug-scrub-skips-lost-server.md), [a deleted parent's backup](bugs/bug-scrub-skips-backup-of-deleted-parent.md) and [the archive after a restart](bugs/bug-scrub-skips-log-without-leader.md) |
| `audit` | [A page without a value](bugs/bug-audit-omits-page-without-value.md) |

## Found right

| Test | Count |
|---|---|
| Random operator sequences on 5 log and 3 shard servers, against a ledger of pages, names, IDs, windows and leases. They avoided the loss of both followers' disks | 7 runs, one on MinIO: 61 recoveries (51 from the archive), 39 losses of etcd at the start of a drain, 16 disks erased during a drain, 97 drains, 54 removals, 55 branches, 487 scrubs, 50 audits. Two runs ended early at documented refusals of `--from-archive` |
| Seven concurrent clients that branch, rename, delete, lease, set limits and drain, with kills of the controller, compared across a recovery | About 2,000 commands, 14 recoveries |
| The stored clusters of earlier releases under disk replacements, a drain, a recovery, expiry, a split, a branch, `scrub`, `audit` and `verify` | 6 of 6 |
| Each kind of stored object flipped or deleted, then `scrub`, then `--from-archive` | 25 of 29; the others are among the bugs above |
| `--adopt` after the retirement of split and merged shards | 2 of 2 |
| Import, restore, incremental backup, `verify`, `audit` and recovery as `nobody` with umask 077, on PostgreSQL 17 and 18 | 2 of 2 |
| Malformed LSNs and durations | 12 refused |

## Not tried, and leads

These describe 0.3.0, and were not checked again after the fixes. [A second test](independent-test-of-operations-2.md) covers etcd's authentication, `version activate` and `restore --time`.

- Seen: `database lease` prints `stays readable` for an LSN below the consistency point, or beyond the log.
- Seen: after `--adopt`, `retention_lsn` is 0/0 although early LSNs fail with `has been retired`. By reading, `restore --time` and `audit` then fail until retention advances.
- By reading: `node wait` on a draining log server never returns after its disk is replaced in a cluster of three. It prints `ready` for a lost or removed server without logs.
- By reading: `NAME-lost-ID` blocks `node wait`, `node drain` and `node remove` of its servers.
- By reading: a kept `NAME-lost-ID` leaves `list_replaced_ids` once its successor is replaced and deleted, so a third `--from-archive` revives it.
