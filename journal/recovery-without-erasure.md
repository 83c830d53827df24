# A recovery erases nothing, and fails closed

## Problem

`metadata recover` of 0.2.1 erased etcd, let the first node fence every earlier etcd, and only then learned from the log servers whether
each database could be recovered. To protect a healthy etcd, `--force` predicted that outcome from etcd and the store. That needed a guess: is the
store an older copy, or the current one with objects missing? Successive fixes refined the guess, and the [last case](bugs/bug-forced-recovery-skips-unpublished-database.md)
has identical inputs for both answers. Other safeguards continued after a failure: a [backup that could not be moved](bugs/bug-delayed-deletion-follows-recovery.md),
an unreadable `etcd-position`, and an unknown name in `--lost`.

## The former etcd

| Option | Outcome |
|---|---|
| Carry etcd's records across the erasure | Needs a crash-safe copy, which is what the former etcd already is |
| Require an empty etcd, and change nothing else | The first plan. The former data survives, but is useless: the first node to join fences it, before the refusal of an unusable backup. Five existing test files require a usable etcd after such a refusal |
| Require an empty etcd, and fence only after a validation | Chosen. The real recovery code decides, so no prediction is needed |

The validation is the planning of the recovery without its writes. Two things follow from the later fence.

- Nodes register while the cluster's backup is still of the former generation. `check_cluster_backup` accepts that only while the recovery's marker exists.
  A node records the generation in an empty object instead, so it is still never used twice.
- Log servers can report, return to the former etcd for days, and leave stale reports in the unfinished recovery. So the last step rewrites the marker after the
  fence, and uses only reports of a later revision.

The erasure also read the former term, which protected a recovery from a store that predates an earlier recovery. Now the refusing log server names
`--min-generation`. A local recovery reads the workers' `etcd-position` files instead, and renames etcd's directories in place of the erasure.

## A database without a backup

It needs `--adopt ID=NAME`. Taking the name from the copy of the record was rejected: the unreadable backup can be that of an acknowledged
deletion. The error prints that name. The unknown retention window was 7 days, which expired the history of a longer one; it is now the maximum.

Simulated seeds 840 and 1,631 lost etcd between the start of a log and its first backup, and were refused. Dropping every log that never had a writer would avoid
that, but an acknowledged empty database with a lost backup looks the same. The first version therefore needed the operator for both; the
[independent test](#independent-test) replaced that.

## Object names

A rolled-back etcd can grant a writer term twice, and the second holder [overwrote the first one's layers](bugs/bug-recovery-adopts-overwritten-layers.md).

| Option | Outcome |
|---|---|
| Detect it in the recovery | The former fix. It misses an upload after the check |
| A hash of the content in the name | A layer's name is its path in the cache and is needed before its first byte, so each file would be renamed. Its only whole-file hash has 32 bits |
| A random tag of 64 bits in the name | Chosen. Two names with one term and sequence number collide with a probability of 2^-64. No format changes |

The lost history's pointer copy can now be complete, and outrank the later one. That is harmless, as both hold only committed entries, with one exception:
its older layers are garbage to the later history's collector, which may be paused. So a copy is adopted only if each of its new files is pending in the backup.

## Names of databases

Only etcd [confirms a name](bugs/bug-name-resolves-to-deleted-database.md). The alternative keeps the log's quorum as a witness, and never counts a lost server as
having seen a deletion. It keeps opening available without etcd, but reserves a name for ever after the loss of two of its log servers. It was not built.

Eight fault tests then failed, because every command opens its database by name: an outage of etcd would have left an operator without `verify`, `export` or `wal append`.
So commands and libraries now accept the ID as input. IDs are not reused, and servers already answered such requests without a confirmation.

## Cost

- A recovery reads each backup twice more and lists each database's objects once more, and waits up to 0.5 s for the second reports. It needs free space.
- Each controller term lists and reads one record copy for each database, and stores it if it is missing.
- Each object name has 17 more bytes, also in manifests.
- During an outage of etcd, opening a database needs its ID.
- A log worker with a damaged `etcd-position` needs the object store once, to start.

None of it is on the path of a commit or a read. These are counts from the code; no time was measured.

## Independent test

By a model that had not written the change. It found no loss and no wrong answer, and three faults within the model that needed an operator or stopped a writer.
For the first two, the simulator had been changed to skip the fault or to act as that operator. With both of those changes reverted, seeds 1 to 2,000 passed, with 431 recoveries.

**A damaged `etcd-position` stopped its server.** A missing or rolled-back file was accepted, although it has no more evidence. Safety rests on the
other voters: a restarted replica counts in no majority, and each voter has saved the position.

| Option | Outcome |
|---|---|
| Warn and continue, as 0.2.1 | During an outage of the store, the worker uses any etcd, and can drop the logs that it lacks |
| Exit | One flipped bit needs an operator, and a bad sector blocks the worker without an exit |
| A second copy of the file | A second durable write for each vote, and both can be damaged. Not built |
| Use the position of the cluster's backup, and wait for it | Chosen. That backup follows every acknowledged creation. `DamagedPositionTest` also covers a rollback that it does not show |

**An unacknowledged creation blocks the recovery of all databases until it is adopted or abandoned.** Killing etcd during four creations produced this in two of three rounds
of one run. Commit 164f834c therefore kept a log with no object and no writer as `recovered-N`, with a warning. A third reader reverted that part: an acknowledged, empty
database whose backup is lost looks the same, so it was a guess, and it lost a name with exit status 0 again. The refusal prints the options, and the simulated operator passes them.
Storing the backup before the log exists would remove the case; that is not built.

**The `follower` service did not restart a follower during an outage of etcd.** The first fix kept only the database's ID, and still failed: the service
lists only controllers, and those stop giving routes without etcd. A restart now also asks the shard servers of the last route.

What held:

- The runbook's procedure for a lost, a rolled-back and a twice-lost etcd, with the command killed at two points, under the checker's load with 63 splits, and with deletions and creations in progress: three runs of three rounds.
- A cluster of 0.2.1 with a real source, whose etcd is lost before, during or after the upgrade, or holds an unfinished recovery of that release.
- Refused imports, findings, and flushed but unchecked evidence; a running `wal follow`, `follower` and `compute`.

Two more runs of the first kind ended at an unacknowledged deletion. It stops the log before it is in the backup, so the database returns without a log.
The report warns, and repeating the deletion frees the name (`test_recovery_during_deletion.py`). This is unchanged. If the command is killed after its last write, or
a second run follows one that has stored the backups, warnings are lost.

Not tried: S3, an etcd of three members, and a paused real controller for the term in map changes.
