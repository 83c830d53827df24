# `scrub` skipped a shard that left and returned, or was not attached

Suspected by an independent test of the scrub, by a model. Fixed.

## How it showed

A shard with a damaged layer moved away during its worker's pass, and back before the command ended. `scrub` reported no finding and exited with status 0.

## Cause

[The earlier fix](bug-scrub-skips-moved-shard.md) compares the primaries before and after the passes. A worker's pass visits only the shards that are attached
at that moment.

## Fix

A worker records the last pass in which it has scrubbed each shard as its primary throughout. After the passes, the command asks each primary which of
its shards it has skipped, repeats those databases, and fails after eight repetitions. Comparing route revisions instead would never end while retention
advances. A pass also waits up to 1 s for attachments, and evicts no cached file as unused while one is pending.

## Test and cost

`tests/faults/test_scrub_returning_shard.py`. The unattached shard takes the same path, and has no test of its own. Message type 335, and 24 bytes for each scrubbed shard.

## A worker without the route

The corruption test later had a worker that received no route for several seconds after a change of primary. Eight repetitions took 1.1 s, so the command
failed with "data is still moving". Repetitions after the first now wait with a backoff of 200 ms to 4 s.
