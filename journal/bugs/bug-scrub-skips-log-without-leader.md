# Just after a restart of the log servers, `scrub` passed without reading the archive

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

An archive object had a flipped bit, and all log servers restarted. In 4 of 14 restarts, the first `scrub` that succeeded had no finding. A second one repaired the object.

## Cause

A worker verifies the archives of the logs that it leads, and a restarted one leads none until the controller appoints it. The route named the same leader before and after
the pass, so the command repeated nothing. It asked only shard workers what they had skipped.

## Fix

From version 8 on it asks log workers too, repeats their passes, and fails if the log still has no leader.

A first idea was to verify the archive wherever the route names the worker, appointed or not. That misses a worker that has not received the route, or has no replica.

## Tests

`tests/simulation/scrub_coverage_test.cc`.

## Cost

A stopped log fails the scrub, after about 20 s of repetitions.
