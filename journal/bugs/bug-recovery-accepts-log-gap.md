# `metadata recover` accepted a copy of the store that left a gap in a log

Found by an independent test of backup and recovery, by a model.

## How it showed

The store was replaced by a copy from before entries that the journals had recycled. The command exited with 0, and the shard stayed at `the archive lacks index=21`.

## Cause

The pointers were compared only with the index up to which the log is released, and not with the start of the journals.

## Fix

The log servers report each journal's base index. If a shard needs an entry that neither the archive nor a journal has, the recovery refuses before it fences the former etcd.
With `--from-archive`, such a database gets a successor that ends before the gap. A gap that no shard needs, or that a journal can fill, gives a warning.

The check uses the pointers after a dry run of the adoption of their copies. With those of the backup, one lost archive object would have stopped a recovery that does not need it.

## Tests

`test_copy_of_the_store_with_a_gap_before_the_journals_is_refused` in `tests/faults/test_recovery_outcomes.py`.

## Cost

Version 8 of `PSIV`. Until that version is active, no gap is found.
