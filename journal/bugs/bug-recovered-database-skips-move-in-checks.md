# The first compute of a recovered database skips the checks of a move-in

Fixed in version 9. Reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

A followed database is recovered with `--from-archive`, and later gets its first compute.

| Case | Result |
|---|---|
| No follower has run since the recovery | The compute starts without `--replace-writer`, although the log lacks the source's last commits and its shutdown checkpoint |
| The source keeps `postgresql.conf` outside its data directory | The compute runs with the defaults instead of failing, also if a follower has run since |

## Cause

The marks of a follower and of a source are among the compute's saved files, which a successor does not get. And `replaces_source` is false for every copy, even one that has a mark.
By reading, the second case also applies to a branch that follows a diverged source.

## Fix

A copy with a mark replaces its source too. So both checks apply once a follower has run since the recovery, and that of the configuration also after `wal append`. A branch that has received the source's WAL now needs `config_file` as well.

## Second fix

Without an append since the recovery, the successor had no mark, because the marks were in the log's state, which the archive lacks.

| Option | Outcome |
|---|---|
| Require a shutdown checkpoint of every recovered database | Every compute would need `--replace-writer` after a recovery |
| Infer a source from the timeline alone | A database from `--initdb`, or with computes of 0.3.0, has a source's timeline too |
| Keep the fact in the database's record, and so in its backup (chosen) | [The successor inherits it](bug-move-in-misses-restarted-source.md#where-no-compute-yet-is-stored), unless the archive ends on the timeline of a compute |

## Tests

`tests/compute/test_recovered_source_guards.py`.
