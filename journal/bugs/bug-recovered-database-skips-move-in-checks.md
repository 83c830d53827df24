# The first compute of a recovered database skips the checks of a move-in

Open. Reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

A followed database is recovered with `--from-archive`, and later gets its first compute.

| Case | Result |
|---|---|
| No follower has run since the recovery | The compute starts without `--replace-writer`, although the log lacks the source's last commits and its shutdown checkpoint |
| The source keeps `postgresql.conf` outside its data directory | The compute runs with the defaults instead of failing, also if a follower has run since |

## Cause

The marks of a follower and of a source are among the compute's saved files, which a successor does not get. And `replaces_source` is false for every copy, even one that has a mark.
By reading, the second case also applies to a branch that follows a diverged source.

## Test

The last two tests of `tests/compute/test_recovered_source_guards.py`, expected failures with controls. No fix was attempted.
