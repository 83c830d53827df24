# An idle shard serves no page without a current log replica

Found by an independent test of the quarantine's fixes, by a model. Fixed, unless the restart is during the outage or just before it. Version 0.2.0 serves these reads.

## How it shows

A shard server has restarted at any earlier time, and a shard has stayed closed since. Then all three log servers are down, or two
are down and the third restarts. Page reads at a replayed LSN fail. With two down and no restart of the third, they succeed.

## Cause

After a restart a shard serves no page until it has ingested the log that was committed at its start, which can hold evidence of a
failed page. Only `close_replica` in `src/shard/replica_table.cc` records that a closed shard has done so. A shard that was never
opened therefore needs a subscription, even if `WatchLogs` has confirmed its tail, and a restarted log replica with a lower commit
index refuses that subscription.

## Options

A watch that finds no later entry could count as the verification. Removing the wait would serve failed pages again.

## Fix

A watch now reports an empty tail, and that counts as the verification. At first a restarted log replica did so too, which
[was wrong](bug-rolled-back-leader-reports-empty-tail.md). That passed the first test, but most idle shards close with a short tail. A worker therefore opens those one at a time, lets
them ingest the tail, and closes them again. At first one of them stayed open, because its frames started an audit.

## What remains, and why

A server that starts with no log replica in reach sees the same pointer, manifest and disk in two histories. In one, its
predecessor ingested evidence, refused the page, and died before it could publish. In the other there was no evidence. The first
requires a refusal, and the second, by the promise that replayed LSNs stay readable, an answer. The server refuses. A local record of
failures would separate the two for a restart in place, but not after a failover or with an old disk.

## Tests

`test_idle_shard_serves_pages_without_log_leader_controller_and_etcd` in `tests/faults/test_restart_in_outage.py`, and
`test_shard_with_short_tail_serves_pages_without_the_log` in `tests/faults/test_quarantine_availability.py`, whose case
`restart_during_outage` is expected to fail. So is a test in `tests/faults/test_outage_after_server_change.py`, in which one log server restarts with the shard server.

## Cost

After a restart, each worker replays up to 50 short tails a second, so 10,000 idle shards take at least 200 s.

## Later

With [read leases](../read-leases.md) this is the specified behavior: no shard serves pages without a majority of its log. The replay of idle tails is gone.
