# A recovery before version 9 is active forgets a database's source

Found by [an independent test](../independent-test-of-safe-defaults.md) on real processes, by a model. Fixed for a start with `--source-directory`, and otherwise open.

## How it shows

An import is recovered with `metadata recover --from-archive` while version 8 is active, by release 0.4.0 or by this one. Its source commits again. The first compute starts without that commit, also after a later activation.
It did so even with `--source-directory`, which it ignored. All 8 such sequences failed, and all 10 without a recovery before the activation passed.

## Cause

Under version 8, only the marks among the compute's files show the source, and [the archive lacks them](bug-recovered-database-skips-move-in-checks.md). The activation then finds no mark to copy into the record.

## Partial fix

If nothing is recorded and no compute has run since, `--source-directory` itself states that there is a source, and is checked. That also covers imports by release 0.3.0.
The option stays without effect if the log ends on a timeline that a compute has started, because a service keeps its options after a move and a later recovery.

## What remains

Without the option, the compute starts. Version 8 stores nothing that distinguishes this database from one that computes of 0.3.0 have written, and requiring the option would stop those after each recovery.
An append after the recovery records the source again.

A second search for a stored fact found none. `--initdb` imports an ordinary base backup, with the default label. A compute's first record proves a takeover only while the log retains it, and a compute can outlast the retention window.
The archive has no entry of a writer's kind. A marker in the object store would cover only imports that this release has seen, during the few hours before an activation.

## Tests

The last two tests in `tests/compatibility/test_move_in_during_upgrade.py`. The second is an expected failure.
