# After `--from-archive`, a repair and the deletion of `NAME-lost-ID` wait for each other

Found by an independent test of [a related fix](bug-replaced-log-repairs-no-layer.md), by a model. Fixed.

## How it showed

A database and its branch were recovered from the archive, and the recovered database was deleted. After a bit of a shared layer had flipped, the branch's reads failed with
`a repair has not finished`, and `database delete` of `NAME-lost-ID` with `awaits its repair`.

## Cause

Only the successor's record told a repair that a log had been replaced. Without it, the repair waited for a leader of the lost log.

## Fix

A repair also reads the archive of an ancestor that has no leader and is named `NAME-lost-ID`. Such a database takes no commits.

Reading the archive of every ancestor without a leader was rejected: it can lack committed entries, so that a short outage would count as a repair without a source.
By the code, a repair therefore still waits for a parent whose log is stopped, until that is recovered or deleted.

## Test

`test_lost_parent_is_deleted_after_its_successor` in `tests/faults/test_deletion_of_parents.py`. The fix has no cost.
