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

The memory is still linear in the retained barriers of the open shards. The caches shrink for it, and by calculation 20 million of
them take 100 MiB. A copy also keeps 40 bytes.

## Tests

`test_day_of_broadcast_drops_fits_the_memory_budget`, and `BarrierSetTest.StoredSetMatchesGrowingSet`.

## Cost

A lookup in such a layer decodes up to two blocks for each kind of barrier, in place of a hash probe. This was not measured. The
stored format is unchanged.

## Still open

One server with 128 MiB and 64 shards passes 1.2 times its budget after about 150,000 drops, in commits of 2,000. With one
drop in each commit it stays below. The peak includes the ingestion, and was not attributed further.
`tests/faults/test_memory_outside_budget.py` has the expected failure.
