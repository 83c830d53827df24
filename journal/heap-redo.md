# Heap redo and its comparison with stock recovery

## Problem

Redo must produce the bytes of stock recovery from one page and one change, must be safe for any input, and is on the
read path. Stock recovery needs 980 to 1,060 ns of CPU time per record (three runs) on the pgbench log described in
[wal-decoding.md](wal-decoding.md); the goal was under 250 ns.

## Design

- `PageView` checks every access and keeps a sticky failure with a static cause. Redo functions have no error paths, and
  the message is formatted once, in `redo_block`.
- A tuple is built directly in its final position in the page.
- Compaction has one algorithm for sorted and unsorted storage: it gathers the items that move in a scratch page and copies
  them back at once. Bytes below the new `pd_upper` are never written, which is all that equal residual bytes require.

## Speed

| Measurement | ns per record |
|---|---|
| Decode the stored change and redo, page by page as a shard does (`wal_speed`), first version | 145 to 171 |
| With a branch-free, vectorized line pointer pass in `repair_fragmentation` and a page pointer held in a local variable | 102 to 152 |
| `ReferenceReplayer`: decode, CRC, page lookup and redo in log order | 290 to 510 |

The first two rows are minima of seven repetitions, across runs in both speed modes of the machine; within the slow mode
the change gained about 14 ns. Redo runs at 6.6 to 9.8 million records/s, 6 to 10 times stock recovery, which also reads
the WAL and manages buffers. The reference replayer misses the goal. In log order it waits for cache misses on tuples and
hash tables and for page faults; it was left simple. `compute_page_digest` takes 220 to 350 ns.

## Comparison with PostgreSQL 15.20

A mixed workload of 530,000 records covered every heap record type that changes a page, truncations on and off FSM leaf
boundaries, two-phase drops, both CREATE DATABASE strategies, a tablespace move and each index type. It ran without images
on 1 MiB segments, with pglz and `wal_level=logical`, with LZ4 and checksums, and with zstd and
`wal_consistency_checking=all` (577,825 images compared). At the end of each log, all 11,579 or more pages and every fork
size equalled stock recovery, and main and init forks did so without masking the free range. A fifth log had a backup under
load, an overwritten continuation record, a promotion and a record of 150 MB; its exported files were identical.

**The first comparison was too weak.** It passed at the first attempt, so three defects were injected, and two were not
detected: a wrong FSM threshold, and deletes and locks that cleared no VM bits. The workload ended with `VACUUM FREEZE`,
which rewrites both maps. Comparing at 16 intermediate LSNs, including the one just after each truncation, still found no
difference in the real code, and did detect these defects:

| Injected defect | LSNs that detect it |
|---|---|
| Wrong FSM threshold | 16 of 16 |
| A lock clears both VM bits | 1 |
| Truncation writes 0 to the upper FSM pages | 1 |
| Truncation keeps the bits in the last VM byte | 7 |

Errors in the maps are short-lived, so a test must compare soon after the record that it targets.

With checksums on, 2 to 4 FSM leaves differed at each of the 16 intermediate LSNs, and nothing else did. That agrees with
stock recovery treating FSM updates as hints that do not dirty the buffer; the same workload without checksums has no difference.
