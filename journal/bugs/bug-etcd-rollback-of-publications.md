# An etcd that had lost only publications went unnoticed

Found by the author of [the recovery](../metadata-recovery.md), a model, and left as a limit.

## How it showed

With no controller running, etcd was rolled back by one publication. The primary kept running, and could never publish again.

## Cause

Nodes recognized a rollback only by the controller's transactions.

## Fix

A worker remembers the revision of each pointer that it has written. If it reads a lower one, and a write confirms that the
read is not stale, the node exits. After its restart it continues from the older pointer, whose objects and log nobody has
deleted. Other nodes have seen nothing that was lost, and keep running.

The same holds for a snapshot that lacks only the last second while all nodes are stopped. Whatever deletes data or
acknowledges a creation or deletion is in the object store first, so such a snapshot passes only if nothing of that kind is
missing.

## Tests

`RecoverySafetyTest.PrimaryStopsIfEtcdHasLostOnlyItsPublications`.

## Cost

About 100 bytes for each shard that a process has published.
