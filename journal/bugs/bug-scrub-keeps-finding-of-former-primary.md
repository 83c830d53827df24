# `scrub` failed for a layer that it also listed as repaired

Found by an independent test of the operator's tools, by a model.

## How it showed

A shard with a damaged layer moved during a `scrub`. The command listed the layer as repaired by the new primary and as unrepaired on
the former one, and exited with status 1. A second `scrub` succeeded.

## Cause

The move ends the former primary's repair. `scrub_moved_data` repeats the pass only on the new primary, and only a later pass of the
same worker marks a finding as `superseded`.

## Fix

My first fix omitted an open finding of an object that another worker had repaired. I had overlooked that shards share layers, so that
[hid real damage](bug-scrub-hides-shared-layer.md). The worker with such a finding now repeats its pass.

## Test

`tests/faults/test_scrub_during_move.py`.

## Cost

That pass.
