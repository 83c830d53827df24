# Nodes could run on two copies of the object store

Found by the author of [the store's identity](store-identity.md), a model, and left as a limit.

## How it showed

After a move of the store, one shard server still used the other copy. It uploaded and published layers that no other node
could read. A controller on that copy stored the backups there.

## Cause

A copy has the identity object too.

## Fix

A copy lacks whatever was written after it was made, and the cluster's backup already records each server's incarnation. A
server therefore uploads nothing until its store has a backup that names its present start. For controllers, each term
records the name of its first backup in etcd, and a controller whose store has only older ones exits when it takes over.

The alternative was a new identity at each start of a node. The first node to start on an outdated copy would then have made
that copy the cluster's.

This does not detect a copy that replaces the store at the same address under a running process, or one whose cluster backup
is unreadable.

## Tests

`tests/faults/test_copied_object_store.py`.

## Cost

A server's first upload waits until an active controller has stored a backup, normally within 1 s of the server's start. One
etcd write for each term. A cluster whose store was restored from an earlier term needs `metadata recover --force`.

## Still open

A server checks the backup only before its first upload. When an older copy then replaces the store's directory, the server
uploads its next layer there, so neither copy is complete. `tests/faults/test_undetected_wrong_store.py` has the expected
failure.
