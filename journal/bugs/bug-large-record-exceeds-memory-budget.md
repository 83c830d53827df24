# One valid record can exceed any memory budget

Found in the measurements of [large records](../large-records.md), by a model. Fixed for drops on shard servers, and otherwise open.

## How it shows

A prepared transaction of 1 GB takes 4,278 MiB on a log server, and 970 MiB on a shard server. A commit of 8.3 million drops took 3,983 MiB on shard
servers, and was readable after 10 s. Under a cgroup's limit, such a record would end a server at each replay; that was not run.

## Cause

A record is one entry, and an entry is validated, routed and ingested in one step. The leader holds the record, its state effects and its pieces at once.
A shard also kept each drop in hash indexes, and its flush copied them several times.

## Partial fix

Barriers are now [packed in segments](bug-barriers-exceed-memory-budget.md#second-fix-segments-and-a-spill-file) as they are ingested, and flushed one segment
at a time. In one run with budgets of 512 MiB on four busy cores, the 8.3 million drops took 205 MiB on each of two shard servers and 450 MiB on the leader,
and were readable after 4.2 s. That is still about twice and five times the record's size, and the time still grows with it.

## Second fix: fewer copies

The router held a prepared transaction three times: the record, the operands of its state effects, and the batch. A batch that grew was also resident twice
during its reallocation.

- The operands of a state file now borrow from the record, apart from its first page.
- `Bytes` returns each 2 MiB of an array above 16 MiB to the kernel as soon as it has copied them. Reserving the batch instead would need its size, which is unknown
  for each of up to 1,024 shards.

The leader's `VmHWM` for the test's 140 MiB fell from 468 to 321 MiB, in one run each. Without the 37 MiB of an idle server, that is from 3.1 to 2.0 times the record.
The two changes were measured only together here, and the second [alone](bug-chunk-in-parts-has-no-decoded-limit.md) for a chunk. The test can read the peak before routing has
ended, and then shows less. Records of 1 GB, subtransactions and drops were not measured again. The cost is one allocation for each page of a state file, and page faults
when the freed memory is used again.

## What remains open

| Option | Why not |
|---|---|
| Refuse a record that does not fit the budget | PostgreSQL can write it, so the database's log would end there for good |
| Fewer copies | The record and its batch remain, and one copy of 1 GB already exceeds a small budget |
| Validate, store, route and ingest a record in parts | The only true bound. It needs new formats of the journal and the streams, and shards that hold part of a record across flushes and splits ([details](../large-records.md#options)). Not attempted |

## Tests

`tests/faults/test_large_record_memory.py`. Its prepared transaction of 140 MiB is expected to fail. `AbridgedChunkTest.KeepsOnlyWhatEffectsNeed` fails if the operands copy the record.
`tests/security/test_large_record_of_tenant.py` sends such a record with the `write` token of one database, and is expected to fail too.
