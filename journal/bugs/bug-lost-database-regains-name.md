# `NAME-lost-ID` got its former name back

Found by an independent test of suspected bugs, by a model.

## How it showed

The successor was renamed, and etcd was lost. The replaced database then had the name `NAME` again.

## Cause

Its new name was only in etcd: the controller stores no backup of a database without a log. The recovery renamed it again only while another database had the name.

## Fix

The recovery stores the new name in its backup, after the backup of the successor. A backup of release 0.3.0 gets the name whenever a successor exists, unless an operator has renamed it.

## Rejected

Renaming it whenever a successor exists is not enough: the successor can have been deleted.

## Tests

`test_replaced_database_keeps_its_name_in_later_recoveries` in `tests/faults/test_recovery_outcomes.py`.

## Cost

One more upload for each replaced database.
