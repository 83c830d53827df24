# A log server with an empty disk was ready before it had joined a log

Found by an independent test of the operator's tools, by a model.

## How it showed

A tool replaced the disks of log servers one at a time, and waited for `/health/ready`. The first answer was 200, so the second disk
went too, and the log had lost its majority for good.

## Cause

Readiness counted the recovering replicas. A route that named the worker with its former disk made no replica, and a joining one counted only
after 3 s. The [fix of `node wait`](bug-node-wait-ignores-recovery.md) had covered this case in the controller alone.

## Fix

A worker remembers the logs whose members include its former disk, and counts each until it has a replica of it, the route has another
member instead, or the database is deleted. Counting every joining log at once would fail the check at each creation of a database.

That missed a replacement with fewer workers, as an independent test of these fixes, by a model, showed: no worker learned the logs of
the removed ones. Worker 0 now gets them at its start, and polls etcd until each has another member. It reads all databases from etcd
only if the controller has not adopted the lower worker count. This costs one read of etcd at each restart.

## Tests

`tests/faults/test_readiness_with_empty_disk.py`.

## Cost

Such a server is not ready while no controller is active.
