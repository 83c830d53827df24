# An import relied on a slot that another follower advanced

Found by an independent test as a new user, by a model. Fixed.

## How it showed

After `database rename`, `database create --source` under the former name succeeded. The follower of the renamed database advanced the slot `pagestore_NAME`, the source removed the backup's WAL, and the import could never be followed.

## Cause

The import adopted any slot of that name.

## Fix

It refuses a slot that retains WAL, and names the remedies. The code that [replaced a slot ahead of the backup](bug-slot-ahead-of-backup.md) is gone.

Refusing only an active slot is not enough. A stopped follower can return and advance the slot, or else loses its own WAL to the new one. A search of the cluster's former names misses a second cluster that imports the same server.

## Tests

`test_import_refuses_the_slot_of_a_renamed_database` in `tests/oracle/test_reused_database_name.py`. `tests/oracle/test_slot_ahead_of_backup.py` now expects the refusal, drops the slot, and makes its former checks.

## Cost

To import a deleted database again, drop its slot first.
