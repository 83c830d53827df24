# A scrub deleted the last copy of a layer that a split's children had inherited

Found by an independent test of [the fix that omits new shards](bug-scrub-repeats-after-each-split.md), by a model. It was a regression of that fix, and was never released. Fixed.

## How it showed

A stored layer of shard 2 had a flipped bit, its log was released, and the server's cache had an intact copy. While `scrub` was at shard 1, shard 2 split and was retired, and its children became idle.
The repeated pass then found the damage, but no source, and a page stayed unreadable with `corruption`, in 3 of 3 runs. Without the split, and with the programs before that fix, the layer was repaired.

## Cause

A complete pass [deletes the cached files](bug-scrub-misses-unused-cached-files.md) that it has not checked and that no open shard references. A pass that omitted the children still counted as complete.
Without damage, the children lost their cached layers, which they need in an outage of the object store.

## Fix

A pass that omits a shard deletes no cached file.

## Cost

On a worker whose every pass overlaps a split of the database that it is scrubbing, unused files stay until the cache needs their space.

## Test

`ScrubDuringSplitsTest.KeepsTheLocalCopiesOfOmittedShardsForTheirRepair`.
