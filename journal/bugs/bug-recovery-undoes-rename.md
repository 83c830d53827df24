# `metadata recover` undid an acknowledged rename

Found by an independent test of backup and recovery, by a model.

## How it showed

A rename took effect during an outage of the store, and its command was killed. Another database was then renamed to the freed name. After a loss of etcd, that name opened the first database again.

## Cause

Before a name was reused, the controller stored the backups of deleted databases with that name, but not those of renamed ones. Of two backups with one name, the higher ID keeps it.

## Fix

It stores the backup of each former holder of a name before the backup that takes it, for creations too. A new controller takes the holders from the records' former names, because the failed rename can be its predecessor's.

## Rejected

Repeating the failed backup in the background only shortens the interval.

## Tests

`test_name_of_an_unsaved_rename_stays_with_its_next_database` in `tests/faults/test_recovery_outcomes.py`, with and without a new controller.

## Cost

The reuse of a name checks one more backup.
