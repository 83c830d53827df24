# An idle database did not reclaim a dropped relation

## How it showed

A second independent test of the core, by a model, found it in 0.2.0. 25 hours after retention had passed a `DROP TABLE`, 28 MB of
layers remained. One more append reduced them to 5.6 MB.

## Cause

The limit of 24 hours was tested only in a check for compactions, and nothing started one in a closed shard.

## Fix

The daily scrub already opens each shard, so it now starts the check. If all of the shard's history has expired, the age of its
oldest layer is ignored, since the next pass would be too late. A timer would cost memory for each closed shard, and be lost at a
restart. A longer scrub interval delays this too, and a manual scrub can start one rewrite of such a shard.

## Tests

`test_scrub_reclaims_dropped_relation_of_idle_database`, and `ScrubOfIdleShardReclaimsDroppedRelation`.
