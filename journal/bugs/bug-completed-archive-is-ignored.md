# A repeated `--from-archive` ignored a completed archive

Found on real processes by [a third independent test of the operator's tools](../independent-test-of-operations-3.md), by a model.

## How it showed

A copy of the store lacked an archive object, and the warning said `complete it and begin again`. The second run on the completed store exited with 0 and an empty `warning`, and the database
still lacked the commits. The runbook then advises the deletion of `NAME-lost-ID`, which has their only copy.

## Cause

A recovery skips a database that has a successor, and nothing compared its archive with what that successor had copied.

## Fix

Each `--from-archive` compares the two. If an intact entry now continues that copy, the successor's `warning` has the LSN and the IDs to delete, after which the next run copies the whole archive.
The first warning and the manual name that step too. The command does not replace the successor by itself, because the start of a compute already gives it commits of its own.

A first version compared only the names of the objects, and so repeated the warning of a gap that nobody could fill.

The new database takes the name `NAME-lost-ID`, and needs a rename. With the former name, a recovery would undo the deletion of a database whose `NAME-lost-ID` was forgotten.

## A repair that has failed

[An independent test of this fix](../independent-tests-of-fixes.md), by a model, restored a truncated copy of the missing object. The second run again exited with 0 and an empty `warning`, which suggested success.
A run that keeps the successor now warns as long as the archive's names or the layers of `NAME-lost-ID` have later commits. A run that replaces the successor reports a new `archive_lsn` instead.

The exit status stays 0, as for the first run with that gap: the database is readable, and its `warning` has the reason. Status 1 means that a database is missing.
It would also fail each later recovery of an operator who has chosen the successor's own commits.

## Test

`test_completed_archive_of_a_replaced_database_is_reported` and `test_repeated_run_reports_an_archive_that_is_still_incomplete` in `tests/faults/test_successors.py`.

## Cost

One listing of each replaced database's archive.
