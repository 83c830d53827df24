# The hour before a block counts as lost started again at each restart

Suspected by an independent test of repair, by a model, and reproduced in a unit test. Fixed for blocks.

## How it showed

With a restart every half hour, a block without any copy was never quarantined, so its layer could not be compacted.

## Cause

The time of the damage was only in memory.

## Fix

Each manifest lists the damaged files with the age of their damage, and a failing repair publishes one at most once a minute. A store that
loads it marks those files, and a primary repairs them at once, which also ends the entry of an object that has been restored. A
wall-clock time would need only one manifest, but a clock that is ahead would give up the block early.

The hours for a lost manifest's images and for a key that retention cannot image still start again. The first has no manifest to write to.

## Test and cost

`RepairTest.RepairTimeoutContinuesAfterRestarts`. One more field in manifest version 4, and about eight manifests in that hour.
