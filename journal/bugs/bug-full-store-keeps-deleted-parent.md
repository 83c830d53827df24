# On a full store, the deletion of a parent can free nothing

Found by an independent test of [a related fix](bug-parent-deletion-loses-branch-pages.md), by a model. Release 0.3.0 has it too.

## How it showed

The store filled while a branch was being written. `database delete` of the parent succeeded, but its 41 MB stayed, and the controller logged `database_cleanup_failed` with `ENOSPC` for a backup.

## Cause

`SharedObjects::load_references` saves the branch's backup to learn which of the parent's objects it needs.

## Fix

On a full store, it takes the references of both the stored backup and etcd. A branch never gains a reference to an ancestor's object, so an older backup can only keep more.

## Test

`test_deletion_frees_a_full_store_that_takes_no_backup_of_a_branch`, with an S3 proxy that refuses every object with content. Two versions with a full directory passed without the fix,
probably because the removal of the parent's backup freed enough blocks for that of the branch.
