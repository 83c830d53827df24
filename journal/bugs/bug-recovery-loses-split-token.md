# `shard split` reported a conflict for its own split after `metadata recover`

Found by an independent test of the operator's tools, by a model. A run with concurrent operators and recoveries hit it.

## How it shows

etcd is lost and recovered while `shard split` is retrying. The split commits, but the command fails with the final error
`conflict: shard_id=1 is sealed; only an active shard can split`. After a restart of all nodes without that loss, it succeeds.

## Cause

The command finds its split by `request_token`, which only the database's record has. `place_shards` rebuilds a staged split from the
log's map with the token 0, so the retry counts as a second split. The log's `StageSplit` has the parent and the cut.

## Fix

The command and the API read the map before the request, and again after a conflict. They succeed if the shard was active at first, and is now split
at the requested cut, or at any cut if none was requested. A later command for the sealed shard still fails.

That costs one more request for each split. Two concurrent commands for the same split now both report it.

| Option | Why not |
|---|---|
| A backup before each split | Splits would wait for the object store |
| The token in `StageSplit` | Needs new versions of the journal, the archive and the protocol |
| Match a split without a token by its parent and cut | A later command for that sealed shard would succeed too, and a split that had committed leaves no such record |

## Test

`tests/faults/test_split_across_recovery.py`. The control restarts all nodes and keeps etcd.

## Independent test

By a model. `shard merge` had the same false conflict, and now shares the fix. The backup has a merge's token, but the recovery drops it if the log has committed
the merge. The first version of `tests/faults/test_merge_across_recovery.py` passed without the fix; it needs an append after the decision.
