# Batching the calls to etcd

## Problem

The first etcd client sent one HTTP request for each call, without a limit. With 30,000 databases the
simulator showed nothing wrong, because its etcd has no capacity and its servers were mocks.

On real processes (32 cores, load average about 70), creating databases of 8 shards failed at number
9,358. A minute after its creation every shard, although empty, claimed a writer term and published its
position. Calls timed out and were repeated on new connections, until the machine had no ephemeral
port left. By then etcd had used 195 CPU seconds and 1,070 MiB, and each shard server kept one core
busy.

## Changes

1. A worker has at most two read requests and one write request in flight. The calls that wait go into
   the next request, up to 96, as range operations or nested transactions of one `TxnRequest`. etcd
   evaluates the conditions of all nested transactions before the first write, so one that uses a key
   that an earlier one writes starts a new batch.
2. A shard whose position has advanced by control entries only does not publish. Otherwise the loss of
   one log server would also make a third of all idle shards publish.

A plain semaphore would have bounded the connections too, but not etcd's cost for each request; it was
not built.

## Result

The two changes were measured only together, in one run, at a load average between 70 and 100.

| | Before | After |
|---|---|---|
| Databases created | Failed at 9,358 | 30,000 in 123 s |
| etcd's CPU seconds; memory | 195; 1,070 MiB | 108; 173 MiB |
| CPU of one shard server afterwards | 1.0 cores | 0.006 cores |

In the unit test, 800 concurrent transactions take fewer than 20 requests. A creation still costs
about 14 range operations in etcd, because each shard worker lists the database's pointers and each
log replica reads its route.
