# After a revert, `--from-archive` can return the abandoned history

Fixed, unless the store is down throughout. Found by an independent test of the archive's comparison, by a model. It is the remainder of [the trust in abandoned objects](bug-abandoned-archive-objects-are-trusted.md).

## How it shows

All disks are reverted, and the store keeps its later objects. The cluster acknowledges new commits, and loses all disks before it has archived them or stored a backup with a layer.
`--from-archive` returns the abandoned history, and exits with 0 without a warning.

## Cause

The database's objects then equal those of a cluster that was never reverted.

## Fix

We had thought that only an upload before each new leader's first acknowledgement could show the difference, and that every election would then depend on the store. But a revert of disks restarts
a majority of the log's replicas, which an election knows. Only such a leader stores the position of its first entry, as the empty object `databases/ID/epochs/EPOCH-INDEX`, before its first append.
That fact is true after any restart: an entry of an earlier epoch at or above that index was never part of this history. `--from-archive` ends the database before such an entry, with a warning that names the object.
The [adoption of publications](bug-recovery-adopts-abandoned-publication.md) uses the same objects. Release 0.3.0 ignores them, so they need no activation.

| Rejected | Why |
|---|---|
| List the archive in each such election, and stop a log that is shorter | A listing for each idle log at each start of the cluster, and it misses the publications |
| Archive the journal before the first append | That can be 1.5 GiB |
| Compare the workers' markers in the store with those on their disks | A revert of `metadata/` hides it, and it does not tell where the histories part |

## A leader without appends

An independent test, by a model, killed the leader after the revert and before the first append. Its successor had a current majority and stored nothing, so the abandoned history was returned without a warning, in 3 of 3 runs.
Each leader now also stores the starts of the epochs since the log's last append, up to 15. The log does not record which election followed a restart, so two ordinary changes of an idle log's leader have the same cost.

## What remains

The append waits for at most 2.5 s, and the leader then retries until its epoch ends. If the store takes no upload from the revert until the loss of all disks, the abandoned history is returned as before.

No fix exists for that while appends continue in an outage of the store, as the fault model promises. Take one cluster that loses all disks at the time of the revert, and another that is reverted,
commits during the outage and then loses them. Their stores are equal, and nothing else is left. The first must get its archived commits, so the second gets the same. The second reader agreed.

## Tests

`test_abandoned_history_is_not_recovered_without_a_warning` in `tests/faults/test_recovery_after_revert.py`, whose case without the store is expected to fail, and `RevertTest` in `src/controller`.

## Cost

After a restart of most replicas of a log, or two changes of its leader without an append, its first append waits for one upload, and for 2.5 s in an outage of the store. The object stays until the database is deleted.
