# A former controller's deletion took effect in the next recovery

Suspected by an independent test of the operator's tools, by a model, and then reproduced.

## How it showed

A controller was paused just before it stored the backup of a deletion, which no log server had received. A recovery restored the database, and
it took appends. The controller resumed. A second recovery, before the new controller's first backup, deleted the database.

The suspected purge by the former controller did not happen: it checks the generation after its backup.

## Cause

The recovered database's backup kept its name of the former generation. The delayed one had a higher name, and replaced it.

## Fix

Before it writes the records, a recovery stores each live database's backup again under a name of its own generation.
A check before the controller's upload would leave the same window. Ignoring a deletion that is older than the log's last entry
would come too late, since its writer has removed the backup with the pointers.

## Test

`test_delayed_backup_of_a_deletion_does_not_delete_a_recovered_database` in `tests/faults/test_paused_controller_in_recovery.py`.

## Cost

Six more requests for each database in a recovery.

## Second fix

With a full store the recovery warned and continued, and a database without a readable backup had no protection. Since 0.3.0 a recovery
[fails](../recovery-without-erasure.md) unless it has stored a backup of its generation for every live database, adopted ones included.

`tests/faults/test_delayed_deletion_with_unreadable_backup.py` records the backup of a real deletion, reverts the cluster, and stores that object between
the recoveries. `UnfinishedRecoveryTest.DoesNotFinishUntilEveryBackupIsInTheNewGeneration` has the full store.
