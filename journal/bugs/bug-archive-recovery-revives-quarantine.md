# `--from-archive` revived an ended quarantine in a branch

Found by an independent test of upgrades, by a model.

## How it showed

Release 0.1.0 had quarantined a valid page in a sealed shard only, and the upgrade had ended that entry. After a recovery, a later branch refused the page with an empty cause.

## Cause

A successor takes the entries that its relatives have released, because a rebuild there does not change the shared layer. A branch ignores those whose release it has inherited, but it inherits only from active shards.

## Fix

Only the released entries of active shards are passed on. Every finding reaches those shards, so no true failure is dropped.

## What remains

Without a branch, a recovery about 10 s after the upgrade revived the entry in one of two runs. That case has no fix and no test.
Of four later runs, one with a recovery after 5 s revived it, and one after 9 s did not. Two with `hold.storage.flush` did not either, so that hook does not force the race.

## Rejected

Recording why an entry was released needs a new manifest format, and would not help with stored manifests.

## Tests

`PublishedFailuresTest` in `src/recovery`.

## Cost

None.
