# `cluster up` and a local recovery waited for nodes that could not answer

Found by an independent test of the operator's tools, by a model.

## How it showed

After `node remove` of a log server that still ran, `cluster up` failed after 90 s and killed the controller that it had
started. After the loss of two of three etcd members, `metadata recover --cluster` failed after 90 s.

## Cause

A new controller does not ping a removed server, but the start required every running server to be up. The recovery waited
for the surviving etcd member, which had no quorum.

## Fix

The start skips a server that the controller does not list and that etcd records as lost. If no majority of etcd's members
has data, the recovery stops the cluster, and renames the survivors' directories to `NAME.retired-TIME`. It does not delete
them, as the other disks may only be unmounted.

## Tests

`tests/faults/test_node_replacement.py` and `tests/faults/test_recovery_procedure.py`.

## Cost

None.
