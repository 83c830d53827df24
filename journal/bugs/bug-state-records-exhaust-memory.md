# Small records that each create a state page exceeded a shard server's memory budget

Found by an independent test of the log's fixes, by a model.

## How it shows

One accepted chunk of 4 to 17 MB has 130,000 PREPARE, tablespace or relation map records, or commits whose 1.1 million subtransaction IDs
are 2,048 apart. A shard server with a budget of 512 MiB peaks at 2.75 to 2.9 times that. 100,000 two-phase commits of stock PostgreSQL
through `wal append` stay within the budget, since its chunks have 256 KiB.

## Cause

The background auditor. It replays a window of the log for a sample of 32 keys, and a window is at least one entry. Its replayer skipped
the referenced blocks outside the sample, but allocated 8 KiB for every state page, and for every VM page with a cleared bit. Its limit of
32 MiB counts WAL, not pages.

The first analysis, by reading alone, blamed the log's `count_state_change_bytes` and the shard's ingestion, and proposed to refuse such chunks or to
ingest them in slices. That was wrong: a piece has a few bytes, and ingestion creates no page.

## Fix

The replayer stores only selected pages, also for state changes, VM clears and truncations. A sample also considers only the first 16,384
dropped relations of a window, since the plan kept three forks for each.

## Tests

`tests/faults/test_state_page_memory.py`, with a sixth kind of record, for VM clears.

## Cost

The background audit samples no size of a later drop in such a window. `pagestore audit` still checks all.
