# A bit flip in a heap outline became a stored FSM value

Found by a model's review of the documents. Fixed for outlines.

## How it showed

Only in a unit test: redo on an outline with a flipped bit succeeded. Its result is stored as an FSM entry under a valid checksum,
and an outline can stay in memory for as long as the process runs.

## Fix

An outline has a CRC-32C, which each redo checks and renews. A damaged one is dropped, and replay of the whole page resolves the
entry. The test is `HeapOutlineTest.RedoRefusesAnOutlineWithAFlippedBit`. The cost is two passes over 24 to 1,188 bytes for each heap
piece, and 8 bytes for each outline; it was not measured.

## What remains

A flip between the check of one checksum and the computation of the next gets a valid checksum, as in a
[log entry that is being routed](log-checksums.md). Wherever bytes are transformed, another check only moves that window.
The pieces and FSM entries of an in-memory layer have no checksum until their flush, which is a much longer window; only replay
verification covers them. Both need ECC memory. No test shows them, since no interface of the programs flips a bit there.
