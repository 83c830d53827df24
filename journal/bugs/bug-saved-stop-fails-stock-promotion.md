# A stock standby fails at its promotion after a compute's clean stop

Found by [an independent test](../independent-test-of-safe-defaults.md) on real processes, by a model. Fixed for stops under version 9. It came with [the saving of unlogged relations](../unlogged-relations.md).

## How it shows

A database has an unlogged table. A stock standby follows `wal serve`, and replays a clean stop of the compute. `pg_promote()` then ends it with `FATAL: could not create file "base/5/16422": File exists`.
A restart and a second promotion fail in the same way. After a kill of the compute instead, the promotion succeeds. No data is lost. An archive recovery ends with the same step, but was not tested.

## Cause

The stop appends images of the main forks of unlogged relations, and stock redo creates those files. A stock primary writes no such record.
PostgreSQL removes the main forks only at the start of recovery. At its end, it copies each init fork to a main fork that must not exist.

## Workaround

Run `CHECKPOINT` on the standby, restart it, and then promote it. The restart removes the files, and the restartpoint keeps it from replaying the images again. That also works after a failed promotion.

## Options

| Option | Objection |
|---|---|
| Remove the main fork with a later record | Stock records truncate a fork or drop all forks, and none removes one |
| Save nothing while a stock server can replay the log | Such a database would again lose its unlogged rows at each clean stop, without an error |
| `wal serve` replaces the records | Its bytes would differ from the log's, which the check of a diverged history compares |
| Records that shards apply and stock redo ignores | Chosen. It is a new format for routers, so it needs an active version |

## Fix

The images and truncations are wrapped in `Gist/ASSIGN_LSN`, for which stock redo does nothing in versions 15 to 18. Truncations need that too, because their redo also creates the main fork.
`XLOG/NOOP` would fail an assertion on block references in a debug build of PostgreSQL, and logical decoding would pass a `LogicalMessage` to its consumers.
The record parser unwraps them, so routers produce the pieces that they did before, and shards, layers and the reference replayer are unchanged.

Under version 8 the stop still writes stock records, since a router of release 0.4.0 would ignore the truncations. That failure is reported and loses nothing, while not saving would lose rows silently.

## Test

`tests/compute/test_promotion_after_saved_stop.py`, and `SavedStopTest` for the choice by version.
