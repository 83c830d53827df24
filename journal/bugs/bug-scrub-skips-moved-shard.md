# `scrub` succeeded although it had skipped a shard that moved

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

During a scrub, a damaged shard moved from a worker that had not reached it to one that had finished. The exit status was 0.

## Cause

Each worker visits what it has at each step, and nothing compared that with the routes. The archive of a log had the same gap.

## Fix

The command fetches the routes before and after the pass. Each new primary or log leader repeats the pass over that database. After
eight rounds with further moves the command fails.

A worker could instead report an error for each shard that leaves. A pass takes hours, so it would then rarely succeed in a cluster
that rebalances. Not covered: a shard that leaves and returns within one pass, or that its primary has not attached. Periodic passes
do not repeat; the next one finds the shard.

## Tests

`test_scrub_covers_a_shard_that_migrates` in `tests/faults/test_scrub_coverage.py`. The move of a log leader has no test.

## Cost

At least two route requests for each database, and the repeated passes.
