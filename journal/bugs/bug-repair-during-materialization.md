# A repair during the materialization of a copy turned pages into zeros

## How it showed

An independent test of storage, by a model, found it in 0.2.0. One bit flipped in a layer of images while retention was still
writing the others. The repair succeeded, and six pages of the copy read as zeros for good.

## Cause

The repair protected only copies that were marked as materialized, which happens at the end. It discarded the block, and the
running preparation never returned to its keys.

## Fix

The duplicate of [bug-repair-loses-fsm-images.md](bug-repair-loses-fsm-images.md) restores the block. If that is damaged too, the
source still exists, so the repair goes on and restarts the preparation. A repair that has discarded images is installed only if
the prepared LSN has not changed since its check. Treating the running target as prepared was simpler, but would refuse keys that
have lost nothing. The restart costs one more scan.

## Tests

`test_repair_during_materialization_keeps_copied_pages`, and `StorageModelTest.LostObjectsGiveNoWrongValue`.
