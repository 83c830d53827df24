# On a full store, the deletion of a parent can free nothing

Found by an independent test of [a related fix](bug-parent-deletion-loses-branch-pages.md), by a model. Release 0.3.0 has it too. **Open.**

## How it showed

The store filled while a branch was being written. `database delete` of the parent succeeded, but its 41 MB stayed, and the controller logged `database_cleanup_failed` with `ENOSPC` for a backup.

## Cause

Probably `SharedObjects::load_references`, which saves the branch's backup to learn which of the parent's objects it needs.

## Proposed fix

On a full store, take the references from both the existing backup and etcd.

## Test

None. A version that fills the store while the cluster is stopped frees the space, and one that fills it under load depends on which upload fails first.
