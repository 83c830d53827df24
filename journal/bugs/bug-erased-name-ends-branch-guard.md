# A branch with the name of an erased database took the WAL that it had undone

**Fixed.** It remained of [an earlier fix](bug-wal-follow-moves-to-renamed-branch.md). Reproduced in 2 of 2 runs by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it showed

The branch `shop` got its source's WAL, was deleted, and was created again from its parent. `wal append shop` was refused for about a minute, and then appended the undone WAL with exit status 0.

## Cause

The commands asked for `--database-id` only if the controller found that the name had been used before. It computed that from its present catalog, which loses a deleted database's record at the end of its erasure.

## Options

| Option | Result |
|---|---|
| Store the answer when the branch is created | Misses a branch that is created after the erasure |
| Keep every deleted name | A deletion promises to erase it |
| Require the ID for the first append to every branch, as the `follower` service did | Chosen. It was first rejected because it breaks scripts that append to a new branch; they fail before any change, with the option to add |

The search for former names is deleted. The reply's field stays, always true, so commands of version 8 follow the new rule as soon as the controller is upgraded.
A source that has left the branch's timeline at the branch point still needs no ID, because it lacks the undone WAL.

## Test

`test_commands_need_the_id_of_a_branch_whose_name_the_cluster_has_never_seen` in `tests/oracle/test_reused_database_name.py`. It replaces a test that waited 70 s for an erasure, after which the cluster is in the same state.
