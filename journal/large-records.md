# Records of up to 1 GB

## Problem

One append was one log entry, and an append had to hold whole records. Three faults followed:

1. `pg_logical_emit_message` with 270 MB, which any role may call, exceeded the limit of 256 MiB and ended the log for good.
2. With 260 MB, the leader's peak resident memory was 2,939 MiB.
3. A piece repeated its record's main data. An `XLOG_FPI` record with 32 blocks and 11 MiB of main data became 352 MiB of
   pieces. That exceeds a frame, so the shard's channel closed at each subscription, after the append was acknowledged.

The large records of PostgreSQL 15 are of two kinds:

| Kind | Records | Bytes that any page or state depends on |
|---|---|---|
| Mostly unused | Logical messages; invalidations and statistics of a commit; the old row of a heap update or delete with `REPLICA IDENTITY FULL` | A few |
| Large effects | Subtransactions and dropped relations of a commit or abort; a prepared transaction | All |

I first assumed that a record with a block is small. The old row shows otherwise: it is logged with its TOAST values
inline, and was copied into the piece of each block.

## Options

| Option | Outcome |
|---|---|
| Raise the limits to 1 GiB | Not built: 11 GiB on the leader, by the ratio above |
| Store the raw record in several entries | Not built. The log's state needs a partial record with its running CRC, so the journal gets a new version. A new writer must abandon stored parts. A cursor that starts at the last part must read the earlier ones, in the router, repair, `verify` and `audit`; release must keep them. Each replica and the archive store 1 GB that nothing reads |
| The same, and route each part at once | Not built. It alone bounds the memory of large effects, but shards would hold pieces of a record that may fail its CRC or be abandoned, and a split could cut between them |
| The client removes the unused bytes | Not built: the log could not check the CRC, and both libraries would need the parser |
| **The leader validates parts in memory, and stores one abridged entry** | Kept |

With one entry for each chunk, failover, fencing, the archive, release and cursors did not change. Staged parts are not
durable and acknowledge nothing, so a new leader or writer just lacks them. `WalDecoder` recognizes the abridged form, so no
reader of the log changed either. The costs: a failover repeats the chunk's transfer, and the log no longer holds the raw
bytes of such a chunk.

An entry must fit a frame, and 250 million subtransactions are 1 GB that cannot be omitted. The abridged form is therefore
compressed, after subtracting from each byte the one 12 bytes earlier. That distance serves both 4-byte transaction IDs and
12-byte relations, at any alignment.

For delivery I considered only refusing appends with too many pieces. That would leave the logs that already have such an
entry stuck, and would refuse large prepared transactions. Frames are now sent in parts, a piece has at most 256 KiB of main
data, and the refusal remains only for expansions that PostgreSQL never writes. A cluster that 0.1.0 had stopped with the
32-block record served the pages after it once it was restarted with this change.

Barriers multiply too: each dropped relation of unknown extent goes to every shard. Above 2 million barriers the shared cursor
gives the entry to the shards' own cursors, which route it one at a time.

## Measurements

Peak resident memory in MiB of the largest server of each role, from `VmHWM`. One run each, on a loaded machine, with
`wal append` of synthetic segment files into 2 shards on 2 shard servers. Idle servers have 44 and 73 MiB. The peak includes
memory that the allocator has not returned yet.

| Record | Version | Log server | Shard server | `wal append` |
|---|---|---|---|---|
| Message, 260 MB | 0.1.0 | 2,939 | 74 | 871 |
| Message, 270 MB | Kept | 91 | 75 | 309 |
| Message, 1 GB | First | 86 | 75 | 2,016 |
| Message, 1 GB | Kept | 83 | 75 | 1,008 |
| Message, 270 MB, 6 databases at once | Kept | 132 | 75 | 310 |
| Message, 1 GB, 6 databases at once | Kept | 126 | 74 | 1,009 |
| Invalidations, 1 GB | Kept | 81 | 75 | 1,008 |
| Prepare, 260 MB | 0.1.0 | 3,986 | 1,572 | 1,313 |
| Prepare, 270 MB | First | 1,352 | 1,681 | 1,917 |
| Prepare, 270 MB | Kept | 1,144 | 481 | 567 |
| Prepare, 270 MB, 6 databases at once | Kept | 2,530 | 1,251 | 568 |
| Prepare, 1 GB | First | 5,372 | 4,942 | 5,282 |
| Prepare, 1 GB | Kept | 4,278 | 970 | 1,962 |
| Subtransactions, 270 MB | Kept | 1,466 | 466 | 1,063 |
| Subtransactions, 1 GB | Kept | 3,218 | 1,062 | 2,965 |

Four changes separate the first version from the kept one. They were measured together, but act on different processes:

| Change | Effect |
|---|---|
| The chunker reserves a large record's size instead of doubling | The client, for a message: 2,016 to 1,008 |
| The background auditor skips a window above 32 MiB of records | The shard server, for a prepare: 4,942 to 970 |
| Validation derives no state effects of a large transaction record, and a state file is not copied twice | The log server: 5,372 to 4,278. With the first change, the client: 5,282 to 1,962 |

## What remains

Memory is constant for the first kind, and proportional to the effects for the second: a shard ingests one entry atomically.

That ingest also held the shard's event loop. A commit that dropped 1 million relations was readable after 0.8 s with
548 MiB on the shard server, and one of 3 million after 2.9 s with 1,518 MiB. With 8.3 million the stall exceeded the
failover delay, the shard moved between the two servers repeatedly, and no read succeeded in 60 s.

Slices on the event loop would expose a partial entry to flushes and splits, and one rehash of millions of barriers cannot be
sliced. A batch above 131,072 barriers or 128 MiB instead becomes a new in-memory layer on the thread pool, which the store
appends in one step if its position has not moved. In one run on a busy machine, 8.3 million drops were then readable 10 s after
the append, and no server was suspected. The shard servers peaked at 3,983 MiB, so memory is still proportional. That has
[since been reduced](bugs/bug-large-record-exceeds-memory-budget.md).
