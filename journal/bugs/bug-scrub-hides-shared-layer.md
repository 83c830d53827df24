# `scrub` succeeded although a shard could not repair a shared layer

Found by an independent test of these fixes, by a model.

## How it showed

A shard is split, and a block of a layer that its children share is damaged and has no intact copy. Reads of that block's pages fail with `corruption`.
`scrub` lists the layer only as repaired from `local_copy`, and exits with status 0. So does the next `scrub`.

## Cause

The child whose range does not include the block replaces the layer, and reports a repair. `remove_outdated_findings`, from
[an earlier fix](bug-scrub-keeps-finding-of-former-primary.md), then omits every open finding with that object's name, also those of the shards that still use it.

## Fix

The command omits no finding. A worker with an open finding of an object that has been repaired anywhere repeats its pass, which confirms the finding or
marks it as `superseded`.

## Test

`tests/faults/test_scrub_of_shared_layer.py`.

## Cost

One more pass over that database on such a worker.
