# The rebuild of thousands of keys caused failovers without end

Found by an independent test of the core, by a model. Fixed.

## How it showed

With 8,000 quarantined pages in a shard, each primary was silent for 3 to 5 s and was replaced. Its successor repeated the work.

## Cause

The rebuild looped over 4,096 keys without a yield. Each step copied the whole quarantine three times and compared it once. The marks
that prevent a repetition were published only afterwards.

## Fix

The rebuild yields before each replay, copies only the lost ranges for it, and applies one edit for 128 keys.

## Tests

`KeyRebuildTest.RebuildOfManyKeysBatchesItsEdits` counts the edits, because the duration of a stall depends on the machine.

## Cost

None.
