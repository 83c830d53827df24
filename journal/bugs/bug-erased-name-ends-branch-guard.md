# A branch with the name of an erased database takes the WAL that it has undone

Open. It remains of [an earlier fix](bug-wal-follow-moves-to-renamed-branch.md). Reproduced in 2 of 2 runs by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

The branch `shop` gets its source's WAL, is deleted, and is created again from its parent. `wal append shop` is refused for about a minute, and then appends the undone WAL with exit status 0.

## Cause

The controller computes `may_have_reused_name` from its present catalog, which loses the deleted database's record at the end of its erasure. The branch's record does not store that result.

## Options

None was built. Storing the result at the creation misses a branch that is created after the erasure. The cluster would have to keep every deleted name for good, although a deletion promises to erase it.
Requiring `--database-id` for every branch, as the `follower` service does, ends the class, but breaks each script that appends to a new branch as the manual of 0.3.0 describes.

## Test

`test_branch_with_the_name_of_an_erased_database_needs_its_id` in `tests/oracle/test_reused_database_name.py` is an expected failure.
