# A branch releases its own log without reading back a merged layer

Found on real processes by an independent test of shards, by a model.

## How it shows

`shard merge` unites a branch's own layers with inherited ones. One bit of that layer flips, and the branch's window passes. Pages that were written after the branch point are lost.

## Cause

A layer was selected by its first entry. This one starts at entry 1, which a branch has released from its start, so no release selected it.

## Fix

Such a layer needs several logs, and is read before each of them drops the first entry that it needs. For the branch's own log, that is entry 2. [The ancestors' logs](bug-release-ignores-branches.md) are the other half.
The cost is one read of those layers at the branch's first release.

## Test

`BranchRepairTest.ReleaseOfABranchRepairsALayerThatIsMergedWithInheritedOnes`.
