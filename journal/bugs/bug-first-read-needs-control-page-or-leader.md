# The first read of an imported database needs the control page or the log's leader

Found by an independent test of these fixes, by a model. It remains from [a fixed bug](bug-reads-need-control-page-shard.md).

## How it shows

A shard server has not read a database with a base backup since it started. The controllers, the log's leader and the server of the control page are down.
Reads of replayed LSNs on the first server then fail with `unavailable`. With a log follower down instead of the leader, they succeed.

## Cause

`fetch_leader_first_lsn` asks only the leader, although the followers have the committed `backup_end_lsn` too.

## Options

| Option | Objection |
|---|---|
| A request that any replica answers | Needs a new protocol version, which was not spent on an outage that takes three faults |
| Followers answer `GetWalPositionRequest` | Writers rely on that answer to include every acknowledged append |
| The cursor of an entry from `ReadLogRequest` | Does not exclude a change to `wal_level=minimal` under 0.1.0, so reads could be wrong |
| `FetchLogRequest`, which has the value | Needs the instance ID of a vote, and includes uncommitted entries |

## Test

`tests/faults/test_first_read_without_leader.py` is expected to fail.

## Fix in 0.3.0

[The validation](../database-validation.md) stores its result in the route, so no read makes this lookup. The test passes.
