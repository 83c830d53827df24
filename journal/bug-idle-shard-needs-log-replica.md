# An idle shard serves no page without a current log replica

Found by an independent test of the quarantine's fixes, by a model. Open; no fix was attempted. Version 0.2.0 serves these reads.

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

## Tests

`test_idle_shard_serves_pages_without_log_quorum` in `tests/faults/test_restart_in_outage.py` is expected to fail.
