# The repair of a merged shard's layer brought back a dropped relation

Found by an independent test of the core, by a model.

## How it showed

A shard holds nothing but pages of one relation, which is dropped. Retention passes the drop, and compaction leaves the shard without a layer. It is merged with a
neighbor that has had no piece since before the drop. A bit of the merged layer flips, and the layer is repaired from the log. The dropped relation then has its
pages and its size again at the commit LSN, without any error.

## Cause

`LayerBuilder::describe_layer` gives the merged layer the highest `end_index` of its inputs, which are only the neighbor's layers. So its range of the log ends
before the drop, but its hash range includes the emptied shard. A repair replays that range of the log for the whole hash range, and so gets the pages
without the barrier that hid them. This breaks invariants 9 and 11 of `src/storage`.

The log must still have entries that retention has passed, which it does until their archive object is written and released.

## Fix

The merged layer ends at the index of the merged pointer. Both parents have published at least that far, so it holds every piece up to there.
Extending each repair to the next layer's start would also cover layers that are already stored, but needs log for which no layer accounts.

## Test

`tests/faults/test_repair_after_merge.py`.

## Cost

Such a repair replays more of the log. A layer that an earlier release has merged keeps its short range, which matters only until its first entry is released.
