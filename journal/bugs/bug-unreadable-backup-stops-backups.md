# One unreadable sector in a backup of the metadata stopped all backups

Found by an independent test of the operator's tools, by a model.

## How it showed

`scrub` found the object and could not repair it. No creation, deletion or long lease succeeded, in the whole cluster if it was the
cluster's backup.

## Cause

Before it replaces a backup, the controller reads it, so as not to overwrite a later format. It accepted a wrong CRC there, but
returned the store's own `kCorruption`.

## Fix

An unreadable backup is replaced like a missing one. An outage of the store still fails the step.

## Tests

`test_backup_with_a_bad_sector_is_replaced` in `tests/faults/test_unreadable_metadata.py`.

## Cost

None.
