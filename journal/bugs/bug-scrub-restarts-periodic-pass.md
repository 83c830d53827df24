# Each scrub of one database restarted the periodic pass

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

With `scrub NAME` more frequent than the duration of a pass, no periodic pass reached a damaged layer.

## Cause

A request cancelled the periodic task, which kept no position.

## Fix

A request for one database pauses the periodic pass at its next read. Only a pass over all databases replaces it. A cursor over
shards would still have restarted a large shard each time.

## Tests

`test_periodic_scrub_survives_scrubs_of_one_database` in `tests/faults/test_scrub_coverage.py`.

## Cost

A paused pass keeps its current shard open, and its current layer or journal segment.
