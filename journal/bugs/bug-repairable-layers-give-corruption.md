# Several repairable layers fail a read with `corruption`

Found on real processes by an independent test of shards, by a model.

## How it shows

One bit flips in each of seven layers of a shard with a complete log. An export fails with the final `corruption`, and its repetition succeeds.

## Cause

A read made four attempts, each of which found one damaged layer, and returned the last error unchanged.

## Fix

After damage, a read continues while repairs make progress within its wait of 2 s, and then fails with `unavailable`.

`StorageModelTest` had accepted every `corruption`. Once it refused that of a primary, seed 57 found a further path: the read met a newer manifest with a damaged barrier file, and passed on that error. It is `unavailable` now.

## Test

`RepairOutcomeTest.ReadWaitsForTheRepairOfEachOfItsLayers`, and `StorageModelTest.RepairsDamagedObjects`.
