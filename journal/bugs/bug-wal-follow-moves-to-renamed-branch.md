# A restarted `wal follow` appends undone WAL to the branch that has its database's name

Found by a review of [the fix for a running follower](bug-follower-moves-to-renamed-branch.md), by a model. Open.

## How it shows

A branch replaces its parent by two renames, and `wal follow` starts again with its former arguments. With `--no-slot`, or after the slot has been dropped, it appends the WAL that the branch has undone.
Neither the command nor the service has any check if the branch's parent is older than the last `metadata recover`.

## Cause

A new process knows only the name. The same command line is the documented way to continue a source with a branch, and only an existing slot tells the two apart.
The route of a branch with an older parent looks like that of a recovered database, which should get its lost WAL.

## Next step

Require `--database-id` for the first append to a branch, as the service does. That breaks command lines of 0.3.0, and has not been tried. The second case needs a field in the route.
A follower that always has `--database-id` is not affected.

## Test

`test_restarted_command_without_a_slot_refuses_a_branch` in `tests/oracle/test_reused_database_name.py`.
