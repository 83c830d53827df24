# A timeline that forked during the base backup was accepted

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

A standby lost its connection during `database create --source`, and was promoted afterwards. `wal follow` continued from it,
and every command exited 0, `verify` too. A restore had 300 rows changed by an `UPDATE` that the new primary never had.

## Cause

The end of a backup was a bare LSN. Any WAL that reached it made the database consistent. Stock recovery needs the
`BACKUP_END` record, or for a backup of a standby the timeline of the minimum recovery point.

## Fix

The log keeps a `PendingBackup` until its WAL has reached the end of the backup: the checkpoint, the end timeline, and
whether an end record is due. `advance_pending_backup` checks each record against it, in the leader and in the connectors. A
backup of a standby may still span a promotion.

| Where to keep it | Outcome |
|---|---|
| In `WalCursor` | Released clients decode the cursor |
| Nowhere: allow no timeline switch below the end | Refuses a valid backup of a standby, and misses a fork on the same timeline. It is the fallback for imports by older releases |
| In etcd | A second source of truth that the leader must wait for, and that a recovery can lose |
| Only in the control page | A `write` token cannot read it, and appends would depend on a shard |
| In the log's state | Chosen. The leader takes it from the imported control page, so no entry changes its encoding |

A check of each record comes too late for the records before the wrong one, and no record can be removed. So the connectors
first read ahead to the end of the backup, and append nothing from a wrong source. The right one still works afterwards.

A review by a model showed that the rule for older imports left a standby's backup across a promotion without its WAL after
the upgrade. The leader now reads the imported control page from its own log when a connector first asks for the position,
and commits the end timeline that it finds there. The rule remains only if that entry has been released, or for a connector
of an older release. `tests/compatibility/test_pending_backup.py` has the test.

## Tests

`tests/oracle/test_source_history.py`: `test_timeline_that_forks_within_the_backup_is_refused`, for three kinds of backup and
both commands, and `test_backup_of_standby_that_follows_a_promotion_is_accepted`, which guards against a false refusal.
`src/log/backup_validation_test.cc` covers the leader.

## Cost

The WAL of a backup is read twice, and `wal follow` reads ahead again after each reconnection until the log has it. Journal
version 2, new numbers for two messages between log servers, and 40 bytes of memory for each indexed entry. A database that
has already mixed two histories is not detected: its source's history file has a switch point between the backup's start and
`consistent_lsn`.
