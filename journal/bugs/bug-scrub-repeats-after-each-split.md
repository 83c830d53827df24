# `scrub` repeats its pass after each split

Found by [the upgrade test](../rolling-upgrades.md#independent-test), in which it once exited with `unavailable` after about 4 minutes. Fixed.

## How it showed

A scrub of 0.5 MB at `--rate-mib=1` took 1 s. With 60 splits in its first 24 s it took 77 s.

## Cause

A worker's pass went on to each shard that was created while it ran, and the command took each new shard for one that had moved, and repeated the pass up to 8 times.
Every new shard verified its inherited layers again.

## Fix

A new shard has only the data of its ancestors, and data from after the start of the scrub. So a pass omits the shards that are created after it has reached their database, and the
command repeats it for a new shard in two cases only:

- The pass has found a damaged layer or manifest of the database. Each shard that has inherited it must repair it.
- A shard with an overlapping range has been retired, and its worker does not confirm that it has scrubbed it.

## Cost

Layers that new shards write during a scrub wait for the next one, like those of any shard that the pass has left. A periodic pass has no repetition, so it misses
a shard that splits and is retired before its turn. With a retention shorter than a pass, continuous splits of one range can, by the code, still use up the 8 repetitions.

## Tests

`tests/simulation/scrub_during_splits_test.cc` replaces a test on real processes whose result depended on timing. `test_rolling_upgrade.py` scrubs at the default rate again.
