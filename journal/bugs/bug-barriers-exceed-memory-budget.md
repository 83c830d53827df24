# Drop barriers took 860 MiB of a server with 256 MiB

## How it showed

An independent test of splits and merges, by a model, found it in 0.2.0. A `TRUNCATE` of an unlogged table every 2 s for a day
gives 172,800 drops, which the router sends to all 64 shards. The memory stayed after a restart.

## Cause

Each stored layer kept its barriers in hash indexes, at 150 bytes each.

## Fix

| Option | Result |
|---|---|
| Read barriers through the index cache | A true bound, but the lookup is synchronous in every read and runs on the thread pool in merges. Not attempted |
| Omit barriers that hide nothing in the shard | Needs a filter of relations for each layer, which old layers lack, and a mistake revives dropped pages. Not attempted |
| Pack them | Chosen |

A stored layer with more than 32 barriers sorts them by relation, and encodes differences in blocks of 32. A tree of minima keeps
the search among truncations logarithmic. By its encoding, a barrier then takes about 5 bytes. At most four large barrier files
are loaded at once. The case now has 160 to 184 MiB, against about 50 without drops; I have not attributed the rest.

The memory was still linear in the retained barriers of the open shards. The caches shrink for it, and by calculation 20 million of
them take 100 MiB. A copy also keeps 40 bytes.

## Tests

`test_day_of_broadcast_drops_fits_the_memory_budget`, and `BarrierSetTest.StoredSetMatchesGrowingSet`.

## Cost

A lookup in such a layer decodes up to two blocks for each kind of barrier, in place of a hash probe. This was not measured. The
stored format is unchanged.

## Second fix: segments and a spill file

One server with 128 MiB and 64 shards still passed 1.2 times its budget after about 150,000 drops, in commits of 2,000. A heap profile
had 27 MB of packed barriers, and 35 MB in a write buffer of 20 MiB, which charged 128 bytes for a barrier. A merge also listed all barriers of its
inputs, at 48 bytes each, and encoded their file whole.

| Option | Result |
|---|---|
| Encode runs of consecutive relation numbers | Rejected: it would pass the test, and not help with other numbers |
| Share the barriers of a database among its shards | Rejected: their layers end at different LSNs, and the memory would still follow the drops |
| Omit barriers that hide nothing | Rejected again: only a merge with the oldest layer knows that, and a mistake is a wrong answer |
| Map the packed barriers from a file | Rejected: touched pages count as resident, and an I/O error is a signal |
| **Write them to a temporary file above a limit** | Chosen. No stored format and no result of a lookup changes |

- A set consists of packed segments of 16,384 barriers, in the order of LSN. An in-memory layer packs them too, and charges 192 bytes for each.
- Merges read, pack and encode one segment at a time. Barrier files from 2 MiB on are loaded one at a time.
- Once the packed differences take a 32nd of the budget, those of further stored layers go to an unnamed file in the data directory, in blocks of 512
  with a CRC. About 0.15 bytes for each stay in memory, by calculation.

All 64 million barriers of `test_retained_drops_fit_the_memory_budget` then peaked at 1.13 times the budget, and at 0.90 with the
[allocator's settings for small budgets](bug-excess-appends-exceed-memory-budget.md). `BarrierSetTest.SegmentsMatchLinearSearch` and its spilled
variant compare the lookups with a linear search.

Its cost and limits:

- A lookup in a spilled segment is a blocking read on the event loop, normally from the kernel's cache, and decodes up to 512 barriers. It is skipped
  if the relation is outside the segment's range. The latency was not measured.
- A lookup has no error path, so an unreadable spilled block ends the process. If the file cannot be created or written, the server logs
  `barrier_spill_failed` and keeps the barriers in memory.
- One barrier file is still read whole when its layer is opened, at about 16 bytes for each barrier, and a copy keeps its 40 bytes.
