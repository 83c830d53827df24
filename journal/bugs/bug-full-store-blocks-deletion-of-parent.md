# On a full store, a parent cannot be deleted once its shard has filled its disk

Found by an independent test of [the check of evidence on a full store](bug-deletion-drops-unchecked-evidence.md#second-fix), by a model. It is a regression of that fix. **Open.**

## How it shows

A database with a branch fills the store, and its writer continues until the unpublished layers fill the shard server's disk. `database delete --force` then fails after 30 s with
`has not checked the pages that it shares with branches`. Without the branch, or before that fix, the deletion succeeds and frees the store. Adding space ends the state, and by the code so does the deletion of the branches.

## Cause

The deletion waits until the shards have replayed the whole log. They cannot replay more until they upload, and they cannot upload until the deletion frees space.

## Why it is not fixed

These options were compared by reading, and none was built.

| Option | Result |
|---|---|
| Undo that fix, or omit the check of a shard that makes no progress | The branch can serve a contradicted page for good, which is worse than a refusal that keeps all data |
| Let the shard discard the unshared versions during the check | A deletion that then fails has damaged a live database |
| Check the rest of the log without storing it | Complete, but needs a second way to replay a shard |

## Test

`test_parent_is_deleted_on_a_full_store_after_its_shard_has_filled_its_disk` in `tests/faults/test_deletion_of_parents.py` is expected to fail.
