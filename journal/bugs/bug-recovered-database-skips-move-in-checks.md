# The first compute of a recovered database skips the checks of a move-in

Partly fixed. Reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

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

## Open

Without an append since the recovery, the successor has no mark. The marks are in the log's state, which the archive lacks.

| Option | Why it was not built |
|---|---|
| Require a shutdown checkpoint of every recovered database | Every compute would need `--replace-writer` after a recovery |
| Infer a source from the timeline | A database from `--initdb`, or with computes of 0.3.0, has a source's timeline too |
| Keep the marks in the metadata backup | It changes the backup's format and the start of a successor's log, and there was no time left to test that. Nothing shows that it cannot work |

## Tests

The last two of `tests/compute/test_recovered_source_guards.py`. `test_first_compute_has_all_commits_of_the_source` is the expected failure.
