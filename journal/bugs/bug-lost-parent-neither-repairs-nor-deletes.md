# After `--from-archive`, a repair and the deletion of `NAME-lost-ID` wait for each other

Found by an independent test of [a related fix](bug-replaced-log-repairs-no-layer.md), by a model. **Open.**

## How it showed

A database and its branch were recovered from the archive, and the recovered database was deleted. After a bit of a shared layer had flipped, the branch's reads failed with
`a repair has not finished`, and `database delete` of `NAME-lost-ID` with `awaits its repair`.

## Cause

Only the successor's record says that a log has been replaced (`is_replaced` in `src/shard/repair_log.cc`, `list_replaced_ids`). Without it, the repair waits for a leader of the lost log.
By the code, a parent whose log is stopped for good has the same effect.

## Proposed fix

Mark the replaced database's own record, or let a repair read the archive whenever an ancestor's log has no leader.

## Test

`test_lost_parent_is_deleted_after_its_successor` in `tests/faults/test_deletion_of_parents.py`, an expected failure.
