# Small records that each create a state page exceed a shard server's memory budget

Found by an independent test of the log's fixes, by a model. Open; no fix was attempted.

## How it shows

One accepted chunk of 4 to 17 MB has 130,000 PREPARE, tablespace or relation map records, or commits whose 1.1 million subtransaction IDs
are 2,048 apart. A shard server with a budget of 512 MiB peaks at 2.75 to 2.9 times that. 100,000 two-phase commits of stock PostgreSQL
through `wal append` stay within the budget, since its chunks have 256 KiB.

## Cause

By reading: `count_state_change_bytes` in `src/log/append_validation.cc` counts a page only for a change without operands, and the log
does not collect the state effects of a large transaction record. The peak matches 8 KiB for each new key of an entry; the shard's
allocation was not traced.

## Options

Counting a page for each distinct key would refuse such chunks, but also valid ones of a library writer, and one large record cannot be
divided. A bound in the shard, which would ingest such an entry in slices, refuses nothing.

## Tests

`tests/faults/test_state_page_memory.py`, expected to fail.
