# Proving that nodes share one object store

## The problem

Six nodes with one directory each took 430 MB of WAL and reported themselves healthy. The leader archived to its own
directory, the followers released their journals, and the loss of that one machine lost acknowledged data. An unmounted
file system, a mistyped path and an unknown S3 prefix all look like an empty store.

## Options

These were weighed by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Compare the configured locations | Equal paths are different disks on different machines, and one bucket has several URLs |
| An object with the cluster's UUID, written if it is absent | Each node would write it to its own directory |
| The same, written only by the node that creates the cluster | A crash between etcd and the store leaves no such node, and a cluster of 0.1.0 has none |
| Accept a store that has the cluster's backup | Two controllers with separate directories each have one |
| **An object with a random name, which one etcd transaction accepts** | Chosen. It needs no conditional write, and covers creation, upgrade and recovery alike |

## When to check

A periodic check leaves a window in which an upload to the wrong directory is acknowledged. The check therefore brackets each
upload. The one before protects another cluster's objects, whose names are the same; the one after protects ours. A listing
and a "not found" are checked too, because the repairer gives a missing object up after an hour.

The cost is at most two GETs of an empty object for each upload, and one for each listing and removal. Concurrent calls of a
worker share them. Reads that succeed are not checked, so the read path gains no request. The added latency was not measured.

A restarted node does not wait for an unreachable store, because its journal may be needed for a quorum. That is safe only
because its workers check each operation. I first made every empty data directory wait, which stopped the existing
test that replaces shard servers' disks during an S3 outage. Now only a name that has never registered waits.

A copy of a store includes its identity, which is what lets an operator move it. Nothing detects nodes that run on both copies.

## Upload checksums

`Content-MD5` is verified by more servers, but MD5 is far slower than CRC-32C, for which the project already has a hardware
path. Uploads use `x-amz-checksum-crc32c`. A proxy that flips one bit in the first attempt of every upload gets status 400 from
MinIO each time, and the second attempt succeeds.

## The CA bundle

libcurl caches a parsed CA file only without a CA directory, and Debian compiles one in. Clearing it is not enough: the cache
has one entry, and requests to etcd use the same handle with another CA file. They now bypass the cache. The test counts the
bytes that 30 connections read from files.
