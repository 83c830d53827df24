# An abandoned or omitted branch loses the layers that it shares

Found by a reading of [the deletion of abandoned databases](bug-abandoned-parent-takes-branch-data.md), by a model.

## How it shows

A recovery abandons or omits a branch, and reports that its objects remain. Its parent is then deleted. A later recovery that keeps the branch cannot read its inherited pages.
By the code, the collection of the parent's replaced layers has the same effect.

## Cause

The controller spares the files of only those branches that have a record.

## Fix

A recovery reads the manifests of each abandoned or omitted database, from its backup and from `databases/N/shards/`, and writes the names of their inherited objects to etcd.
`SharedObjects` adds those to the references of the branches, so the rule covers the collection and the deletion. Each recovery writes the list anew, so one that keeps or deletes the branch ends it.

| Rejected | Why |
|---|---|
| A record without a log | It would fail every scrub of the cluster |
| The controller reads those manifests | A confirmed listing fails on a full store, and with it the deletion that frees space. Later damage would also end the protection |
| Keep every layer that is older than the recovery, for all lower IDs | One late upload of a deleted database would stop the erasure of all others |

The list cannot have what only a lost manifest names. Whoever restores that manifest from another copy of the store must restore its layers too.
A controller of 0.3.0 ignores the list, and a recovery by 0.3.0 has written none.

## Tests

`test_abandoned_branch_survives_the_deletion_of_its_parent`, with and without the backup, and `test_deletion_of_an_abandoned_branch_frees_what_it_has_inherited`, in `tests/faults/test_repeated_recovery.py`.
`test_abandoned_branch_survives_the_collection_of_its_parent` covers the collection.

## Cost

The inherited layers of such a branch stay until a recovery deletes or keeps it, also after their owner's deletion. etcd holds about 60 bytes for each, which each term of a recovered cluster reads once.
