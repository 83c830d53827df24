# A lost barrier file blocks a drain

Seen once in [an independent test](../independent-tests.md), by a model, and then reproduced on real processes and in the simulator. Fixed.

## How it showed

A barrier file was missing after the log had released its range. The shard's reads failed with `corruption`, as documented, and `node drain` of its server did not end.

## Cause

The new replica takes a missing object for an outage, and [repeats its prefetch](bug-missing-object-blocks-drain.md) until the primary has repaired it. It ignored the primary's
answer that it had no source, and a barrier file has no timeout after which it is given up.

## Fix

The prefetch ends if the primary answers `corruption`, which means that it cannot load the layers either. The shard then moves, and is served once the file is restored.

A missing layer without a source still delays a drain for the hour before its quarantine, by the code. Until then the primary's cache can have the last copy of some of its blocks.

## Test

`tests/simulation/drain_with_lost_barriers_test.cc`. The fix has no cost. The first attempts had no barrier file left, because a barrier expires as soon as retention passes it.
