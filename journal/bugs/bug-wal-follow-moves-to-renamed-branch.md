# A restarted `wal follow` appends undone WAL to the branch that has its database's name

Found by a review of [the fix for a running follower](bug-follower-moves-to-renamed-branch.md), by a model. Fixed.

## How it shows

A branch replaces its parent by two renames, and `wal follow` starts again with its former arguments. With `--no-slot`, or after the slot has been dropped, it appends the WAL that the branch has undone.
Neither the command nor the service has any check if the branch's parent is older than the last `metadata recover`.

## Cause

A new process knows only the name. The same command line is the documented way to continue a source with a branch, and only an existing slot tells the two apart.
The route of a branch with an older parent looks like that of a recovered database, which should get its lost WAL.

## Fix

Before the first append to a branch that only its name has selected, the writer asks the controller with `GetOriginRequest`. `wal follow` refuses the branch if it has been renamed, or if any other record of the catalog
has had its name. The service refuses every branch, as before. A database that the controller reports as recovered is exempt, and so is a source whose timeline leaves the log's at the branch point.

`wal append` had the same defect: a periodic append of an archive continued with the branch. It has the same check.

| Rejected | Reason |
|---|---|
| Require `--database-id` for every branch | A branch with a new name is not at risk, and the manual offers to follow it |
| A field in the route | It is absent until `version activate`, and would not show the former names of other databases |
| Open the parent's ID under the branch's name | A branch's token may not, and a deleted parent looks like one that never had the name |

An independent test of the fix, by a model, found that a follower asked the controller before it knew the source's timeline. So a branch that continues a diverged source could not be followed while the controllers were down.
It now asks only after the source has shown the same timeline (`test_follower_of_a_diverged_source_needs_no_controller`).

## Tests

`test_restarted_commands_need_the_id_of_a_renamed_branch` and `test_commands_need_the_id_of_a_branch_with_the_former_name_of_a_recovered_parent` in `tests/oracle/test_reused_database_name.py`.

## Cost

The first append to a branch by name, from a source on its timeline, needs a controller and etcd. With nodes of 0.3.0, which refuse the request, every branch needs `--database-id` for it.
Plaintext nodes of 0.3.0 answer `not leader` instead, so the command fails after its timeout with that message.

A library appends the bytes that its caller gives it, and has no such check. Neither has a command for a branch that is created under the name of a database whose record has been erased.
