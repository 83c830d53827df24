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

Six more requests for each database in a recovery. If the store is full, the recovery warns with `backup_not_moved` and continues without this protection.
A database without a readable backup lacks it too.

`tests/faults/test_delayed_deletion_with_unreadable_backup.py` shows the latter, and is expected to fail. It records the backup of a real deletion, reverts the cluster, and stores
that object between the recoveries, so it needs no timed pause. The same steps keep the database if its backup is readable.
