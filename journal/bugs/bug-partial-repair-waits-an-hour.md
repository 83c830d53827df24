# Damage that the log can partly repair fails reads for an hour

Found by a model's review of the documents, and reproduced in a simulated store. **Open.**

## How it shows

A manifest that names the images of retention is lost, and the metadata's backup lacks it. The log has every page but a few FSM keys, yet all reads of the shard fail for `repair_timeout`.
By the manual, the same holds for a block with such images and no duplicate, and for a block of a branch's merged layer. No answer is wrong.

## Cause

A repair publishes its result, and that makes the loss of the remaining keys permanent. It waits for an hour, so that an object that is restored from a backup loses nothing.

## Options, none built

| Option | Objection |
|---|---|
| Accept the loss at once | An object that returns after a minute no longer helps, so availability would cost data |
| Serve the partial result without publishing it | The primary would need a second set of layers that follows ingest, and that no flush, compaction or split uses |

## Test

`ImageRepairTest.LostManifestWithRequiredImagesFailsNoKeyThatTheLogHas`, an expected failure.
