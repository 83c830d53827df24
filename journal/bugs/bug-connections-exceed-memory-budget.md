# The connections of one token took a shared server far above its budget

Found in a review of the documented limits, and then reproduced, by a model. Fixed.

## How it showed

With one database's token and a budget of 128 MiB:

| Input | Peak over the budget | Cause |
|---|---|---|
| 4 `GetFsmUpdates` on each of 100 connections | 12.1 | The [limits](bug-history-request-exhausts-memory.md) were for each connection |
| 4 `ListForks` of 40,000 relations on each | 6.7 | The same |
| An unread `AwaitLog` of 8 MiB on each | 6.4 | The [limit on unread replies](bug-unread-replies-exceed-memory-budget.md) knew only `ReadLog` |
| 20 incomplete appends of 16 MB | 2.8 | The limit of 384 MiB did not follow the budget |
| An incomplete frame of 250 KB on each of 1,024 connections | 2.9 | Frames up to 256 KiB were not counted. An idle connection also takes about 60 KiB |

## Fix

- A worker runs 4 requests for histories or lists of forks for each database, and lets 128 wait. Others get `overloaded`. A limit over all databases was
  rejected, because requests that wait for the object store would block those of other tenants.
- `AwaitLog` counts as a read whose reply can be refused.
- Incomplete frames count from 32 KiB on. A database may have an eighth of the worker's budget, but at least 34 MiB, and the worker twice that.
  Pausing a connection instead of closing it would let a stopped writer block its successor.
- A worker admits one client connection for each 128 KiB of its budget, and half of those for one database, up to the former limits.

## Paused writers blocked other databases

A regression of this fix, found by an independent test of it, by a model. The kernel of a paused process keeps its connections open, so an incomplete frame kept its share
without a time limit. Five writers that were paused within appends of 13 MB filled the 68 MiB of a worker with 256 MiB, and an append of 8 MB to another database failed after its 30 s.
The former limit was 1 GiB.

A connection that sends nothing for 10 s within a counted frame is now closed. Other large appends can wait that long, and writers that keep sending slowly still hold their share.

## Tests

`tests/security/test_connection_memory.py`, with fewer connections than above.

These tests, like all others of the budget, compare `VmHWM` with it. None runs under a cgroup's limit, since the test machine delegates no cgroup to the tests.
`RLIMIT_AS` and `RLIMIT_DATA` count address space, and cannot stand for it.

## Cost and limits

- A worker with less than 2 GiB admits fewer connections than before.
- A restore lists the forks of at most 4 shards of a worker at a time.
- Many databases together can still exceed the budget with listings, and the history of one key is built whole.
- In plaintext every peer is a node, to which none of these limits applies.
