# A chunk in parts had no limit on its decoded size

Found by an independent test of the log, by a model. Partly fixed.

## How it showed

2,200 compressible records of 1 MiB, sent as one chunk, took 4,160 MiB on a leader with a budget of 512 MiB.

## Cause

The limit of 288 MiB and the worker's bulk permit counted compressed bytes, but every reader expands the whole entry.

## Fix

The limit also applies before compression, to the records other than the largest, and is checked after each part. So every record that
PostgreSQL can write is still accepted, and the error asks for smaller chunks. The bulk permit counts decoded bytes, so a worker
validates one large chunk at a time. Stored entries are not checked again.

A limit of 64 MiB would fit small budgets, but refuse incompressible chunks that are documented as valid. Decoding block by block would
not suffice, since the router and the shards also hold an entry's pieces whole. So a chunk near the limit needs memory like a record
of its size, outside the budget.

## Tests

`test_decoded_size_of_a_chunk_in_parts_is_limited` in `tests/faults/test_log_limits.py`.

## Cost

Compressible chunks above 16 MiB of different databases now wait for each other on one worker.

## Second fix: decoding block by block

160 records of 1 MiB without effects, in one chunk, still took a log server with 128 MiB to 1.7 times its budget. `AbridgedChunkReader` now
holds one block of 1 MiB and the current record. A caller may stop before the last record, so the content's CRC is verified in a pass of its own,
and each reader decompresses such a chunk twice. `test_chunk_of_small_records_fits_the_memory_budget` shows it.

## Third fix: no second copy during growth

The stored chunk and its batch are arrays that double, and were resident twice while they were copied. They now [release the old pages](bug-large-record-exceeds-memory-budget.md#second-fix-fewer-copies)
during the copy. For 80 MiB of page images, the leader's `VmHWM` fell from 340 to 205 MiB in one run each, which is from 3.8 to 2.1 times the chunk above an idle server.
A follower holds it once, as before. No test asserts these factors, since a second cursor or an election adds copies.

## Still open

The stored entry and its pieces are held whole, so 80 MiB of page images in one chunk exceed that budget. The same test has this case as an expected failure.

| Option | Why not |
|---|---|
| A limit that follows the budget | It refuses valid chunks, and the leader does not know the budgets of the shard servers |
| The libraries divide a large chunk at record boundaries | An invalid record would leave the earlier ones appended, and released clients would still send it whole |
| Entries in several journal records and frames | See [large-records.md](../large-records.md#options): new formats, and partial entries in every cursor |

`wal append` and `wal follow` cut their chunks far below this size, so only a library writer can send one.
