# A restored layer is reported as damaged after a scrub has passed it

Found by `CorruptionTest.TenThousandFaultsGiveNoWrongPageAndAreAllRepaired`, in 2 of 300 seeds. No data was at risk.

## Cause

The shards of a worker share one `LayerFile` for each object, with its mark of damage, which nothing removed. One child of a split repaired
its part and restored the object. Its sibling's scrubs then passed, and did not look at the mark. Any later failure of a task did, and so did the
promotion of a secondary that had made its own mark. The repair then reported the old cause as a new finding.

## Fix

A scrub starts the repair of every marked layer. That alone left the promotion, in 1 of 790 seeds. So a scrub that finds a marked object intact also
records that the mark is outdated, and a repair reports no outdated mark. It still rewrites the layer.
Removing the mark was rejected: a repair that is in progress in another shard needs it to close its finding.

## Cost

A secondary's scrub also reads the marked objects of which it has no local copy.

## Tests

`ScrubReplacesSharedLayerThatAnotherShardHasRestored` and `PromotedReplicaReportsNoDamageOfObjectThatHasPassedItsScrub` in `RepairTest`.
