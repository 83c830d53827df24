# The deletion of a parent did not wait for a slow check of its evidence

Found by a model's reading of the controller, and reproduced on real processes. A regression of an unreleased fix. Fixed.

## How it showed

The parent's shard had lost its disk, and its layers took over 2 s to read. `database delete --force` succeeded before [the check of its evidence](bug-deletion-drops-unchecked-evidence.md) had ended.

## Cause

A shard had answered an incomplete check with an error. For [the reads of sealed shards](bug-sealed-shard-ignores-idle-successor.md) it then began to answer with success and `is_partial`, which the controller ignored.

## Fix

The controller takes `is_partial` for a transient failure. The reply also says whether the cause is damage that nothing can repair: such evidence can contradict nothing, and must not make the parent impossible to delete.

## Test

`test_deletion_waits_for_a_check_whose_layers_are_slow` in `tests/faults/test_evidence_of_ancestors.py`. A lease on each layer's file delays its `open`. The exception for lost evidence has no test.

## Cost

The deletion waits for the layers that the evidence needs, and for their repair.
