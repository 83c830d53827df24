# A move-in lacked the commits of a source that had run again

Found by a review of [the check of the shutdown checkpoint](bug-move-in-loses-commits.md), by a model. Fixed in version 9.

## How it showed

The source shut down, and the log got its shutdown checkpoint. The source started again, as after a reboot, and committed while no follower ran. The first compute started without those commits, and without an error.
Nothing was checked at all after a library or `wal append`, or [after a recovery from the archive](bug-recovered-database-skips-move-in-checks.md).

## The wrong proof

This file once proved that no compute can detect it: the cluster's state is the same whether or not the source has run again. That is true, but the proof also assumed that the compute's arguments stay the same,
and it rejected a required `pg_control` because that "refuses the documented move-in". The documented move-in was the bug. The fact exists only on the source, so the compute must take it as input.

## Fix

The first compute of a database with a source needs `--source-directory`. Its `pg_control` must be that of a primary that has shut down, with the database's system identifier, and its checkpoint must be the log's last record.
The LSN, timeline, time and next transaction ID are compared, because two histories can have a shutdown checkpoint at one LSN. The check precedes the fencing, and is repeated after it. `--replace-writer` accepts the loss.

The option names a directory and not the file, because the same start [reads the unlogged tables](../unlogged-relations.md) there.

## Where "no compute yet" is stored

| Option | Outcome |
|---|---|
| Two marks among the log's compute files (release 0.4.0) | The archive lacks them, and only some writers set the one that the check read |
| A flag in the database's record that the first compute clears | The first compute needs the controller and a backup. A delayed clearing races with a follower's setting, and the backup's flag can disagree with the archive's WAL |
| A flag that is only ever set, with the log's timeline as the clearing (chosen) | The first compute already starts the database's own timeline, in the append that also fences. So the WAL itself shows whether a compute has taken over, and a later promotion of a standby leaves that timeline again |

`ImportState::source` is set by the creation of an import, or by the first `wal follow` or `wal append` on a recovered database or one from `--initdb`.
A branch does not inherit it, and needs none: WAL after its branch point that is not on its own timeline has a source. The first version set the flag there too, and so
`test_follower_of_a_diverged_source_needs_no_controller` failed.
Every route has it, so a compute still starts without a controller. A recovery from the archive gives the database another own timeline, so it sets the flag only if the former database still awaited its compute at the archive's end.

Until version 9 is active, writers save the marks instead, and a compute treats either like the flag. The code that kept a follower's mark current across writers is gone.
After the activation, the controller copies a mark into the record, in [its one pass over earlier imports](bug-earlier-imports-keep-secrets.md).

## What remains

`pg_control` shows the source as of its reading. A copy that precedes the source's last run passes if the log also lacks that run, and nothing keeps the source from starting after the move.
A library that appends to a recovered database or to one from `--initdb` sets no flag, because such a writer can be a compute itself.

## Cost

A compute on an import that is still in use needs a branch or `--replace-writer`. The first append of a follower to a database from `--initdb` needs the controller.

## Tests

`tests/compute/test_move_in.py` and `tests/compatibility/test_move_in_during_upgrade.py`.
