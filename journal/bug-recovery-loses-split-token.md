# `shard split` reports a conflict for its own split after `metadata recover`

Found by an independent test of the operator's tools, by a model. A run with concurrent operators and recoveries hit it.

## How it shows

etcd is lost and recovered while `shard split` is retrying. The split commits, but the command fails with the final error
`conflict: shard_id=1 is sealed; only an active shard can split`. After a restart of all nodes without that loss, it succeeds.

## Cause

The command finds its split by `request_token`, which only the database's record has. `place_shards` rebuilds a staged split from the
log's map with the token 0, so the retry counts as a second split. The log's `StageSplit` has the parent and the cut.

## Why it is open

These options were weighed, and none was built. No data is affected, and `database show` has the outcome.

| Option | Why not |
|---|---|
| A backup before each split | Splits would wait for the object store |
| The token in `StageSplit` | Needs new versions of the journal, the archive and the protocol |
| Match a split without a token by its parent and cut | A later command for that sealed shard would succeed too, and a split that had committed leaves no such record |

## Test

`tests/faults/test_split_across_recovery.py`. The control restarts all nodes and keeps etcd.
