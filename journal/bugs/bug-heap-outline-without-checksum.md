# A bit flip in a heap outline became a stored FSM value

Found by a model's review of the documents. Fixed for outlines, unflushed pieces, FSM entries and barriers.

## How it showed

Only in a unit test: redo on an outline with a flipped bit succeeded. Its result is stored as an FSM entry under a valid checksum,
and an outline can stay in memory for as long as the process runs.

## Fix

An outline has a CRC-32C, which each redo checks and renews. A damaged one is dropped, and replay of the whole page resolves the
entry. The test is `HeapOutlineTest.RedoRefusesAnOutlineWithAFlippedBit`. The cost is two passes over 24 to 1,188 bytes for each heap
piece, and 8 bytes for each outline; it was not measured.

## Unflushed pieces

A piece stayed in an in-memory layer for minutes without a checksum, and a flush then gave it a valid one. Each now has a CRC-32C of its key,
LSN, kind, digests and payload, which every read and the flush check. It is folded to 16 bits, which fit the entry's padding, and so misses one
damage in 65,536. A failure ends the process, whose successor ingests the log again. A rewind of the one shard would have needed an error
path in every reader of the layer, on a machine whose memory is faulty. The cost is one CRC for each piece and use; it was not measured. The test is
`MemoryLayerDeathTest.FlippedBitOfAPieceIsNeitherReadNorFlushed`.

## FSM entries and barriers

An entry has a 32-bit hash of its group, LSN and block in its padding. Other threads set its value later, so that is stored with its complement
in one atomic word. Each unpacked barrier has a hash, and the CRC of a packed block is now checked in memory too, and includes its first barrier.
Reads and flushes check what they use, and end the process. The cost is 2 bytes an entry and 4 a barrier; the time was not measured.
`MemoryLayerDeathTest` flips a bit of a value and of an unpacked barrier.

## What remains

A flip between the check of one checksum and the computation of the next gets a valid checksum, as in a
[log entry that is being routed](../log-checksums.md). Wherever bytes are transformed, the output exists before its checksum does, so
another check only moves that window. `test_no_read_returns_a_bit_that_flipped_before_the_checksum` shows it, and is expected to fail: its hook flips a bit
before the page's CRC. Hash tables, search indexes and the list of database copies have no checksum either, and a flipped LSN can hide an entry from a search. All of these need ECC memory.

A test of a flip in an index would need a hook that changes it inside a running server.

No program can end the class. Take the last instruction that computes a byte of a page, and flip that byte before any other instruction reads it. The memory then equals that of a run whose redo
yields the other byte, and [the log need not contradict it](bug-replay-errors-without-evidence.md). Computing each page twice would detect one flip, at twice the cost of every replay, but not two, nor one in the code that compares.
So the window can be narrowed, and was not. A second model has checked the argument. It holds for the class, but not for the hash tables and indexes, which could have checksums.

The [fault model](../../docs/architecture.md#fault-model) therefore assumes ECC memory and correct CPUs.
