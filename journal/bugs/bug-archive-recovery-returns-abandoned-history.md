# After a revert, `--from-archive` can return the abandoned history

Open. Found by an independent test of the archive's comparison, by a model. It is the remainder of [the trust in abandoned objects](bug-abandoned-archive-objects-are-trusted.md).

## How it shows

All disks are reverted, and the store keeps its later objects. The cluster acknowledges new commits, and loses all disks before it has archived them or stored a backup with a layer.
`--from-archive` returns the abandoned history, and exits with 0 without a warning.

## Cause

The database's objects then equal those of a cluster that was never reverted.

## Why it is open

Only an upload before a new leader's first acknowledgement could show the difference, and every election would then depend on the store. Replace the store in a revert; never copy over it.

## Tests

`test_abandoned_history_is_not_recovered_without_a_warning` in `tests/faults/test_recovery_after_revert.py` is expected to fail.
