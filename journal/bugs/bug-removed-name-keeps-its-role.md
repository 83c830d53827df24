# `node remove` did not free a name for another role

Found by an independent test of the operator's tools, by a model.

## How it showed

A log server under the name of a removed shard server exited with `node name 'shard-3' belongs to a shard-server`.

## Cause

The node's record is never deleted, and the registration compared its role.

## Fix

The role may change if the server is removed and no database names it. The controller's catalog moves it to the other role's
list. Deleting the record instead would restart the name's incarnations, which fence its former processes.

## Tests

`tests/faults/test_node_replacement.py`.

## Cost

None.
