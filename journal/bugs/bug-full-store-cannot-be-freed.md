# A deletion could not free a full object store

Found by an independent stress test, by a model. Fixed; [retention](bug-retention-needs-free-space.md) still needs free space.

## How it showed

A database filled the store. `database delete` failed with `the deletion is not in the backup yet: ... No space left on device`, and
nothing was removed.

## Cause

A deletion is saved in the backup before any object is removed, so that a recovery of the metadata does not bring back a database
without its data. That upload needs space.

## Fix

If the upload fails because the disk or quota is full, `persist_deletion` removes the database's backups instead. It first requires that
the log has no quorum left, that the store belongs to this history of etcd, and that the term is held. That is the state in which
every deletion ends. A reserved object was rejected: the servers that are retrying their uploads would take its space first.
`is_store_full` reads the error's reason, because all failures of a store have the code `kUnavailable`.

## Tests and cost

`test_deletion_frees_a_full_store` in `tests/faults/test_store_space.py`. A full S3 server was not tested. If etcd is lost between the
removal of the backups and the next saved backup, the recovery sees objects without a backup instead of a recorded deletion.
