# With four log servers, a replaced disk was ready before its replicas were rebuilt

Found by an independent test of the operator's tools, by a model.

## How it showed

The disks of two log servers were replaced one at a time, with a wait for `/health/ready` between them. The first server was ready
while the fourth was still copying its log. After the second replacement that log had lost its majority for good. With three log
servers, or with `node wait`, it survived.

## Cause

[The earlier fix](bug-ready-with-empty-disk.md) counts a log only while its `members` include the former disk. The controller moves
that disk to `leaving_members` at once. If it chooses another server as the successor, `ReplicaTable::track_former_disk` stops counting
the log, although the former disk is still one of its voters.

## Fix

A log also counts while its `leaving_members` include a former disk of the worker, as for `node wait`. The first fix was tested only with three
servers, where the successor is always the new disk itself.

## Test

`tests/faults/test_readiness_with_fourth_server.py`. Without the fix it is a race against the rebuild of 60 MiB.

## Cost

The server is not ready until other servers have rebuilt its former replicas.
