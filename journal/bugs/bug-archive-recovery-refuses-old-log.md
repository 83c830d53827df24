# One database of an earlier release failed `--from-archive` for the whole cluster

Found by an independent test of upgrades, by a model.

## How it showed

A valid database that release 0.2.0 had imported ended the command with `diverged history`. The error named no database, and none was recovered.

## Cause

The copy validated committed entries again, by rules that were newer than they, and without the leader's correction of the pending backup. Only missing and damaged objects were confined to one database.

## Fix

`apply_committed_append` only decodes an entry. The end of the base backup comes from the database's validation. An entry that cannot be decoded fails only its database, and any other error names the database.

## Tests

`tests/compatibility/test_archive_recovery.py`.

## Cost

None.
