# After `--from-archive` as root, no later commit was archived

Found by an independent test of the operator's tools, by a model.

## How it showed

The nodes ran as a service user on a directory store, and the command with `sudo`. It exited with 0. The nodes acknowledged appends, and failed each upload with `Permission denied`.

## Cause

The directories of the new databases belonged to root.

## Fix

While it uses a directory store, root takes the effective user and group of `metadata/`, which the nodes have created. It reads its credentials and etcd's password before that.

## Rejected

Refusing every other user would also refuse a store that is shared by a group, or a mount that maps users.

## Tests

`test_root_creates_directories_as_the_owner_of_the_store` in `tests/faults/test_recovery_outcomes.py`.

## Cost

None.
