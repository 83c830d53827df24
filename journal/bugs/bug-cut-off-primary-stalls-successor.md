# A cut-off primary was never replaced under a large backlog

Found by an independent test of these fixes, by a model. The [migration of cut-off replicas](bug-failover-between-cut-off-servers.md) caused it.

## How it showed

One shard server with `--memory-mib=256` was cut off from the log servers while 160 MiB were appended. It stayed the primary, and reads at new LSNs failed
although its successor was healthy. With 8 MiB the shard moved.

## Cause

The successor is a secondary, which keeps the log since the last manifest in memory, and the cut-off primary publishes no newer one. `is_successor_stalled`
promotes such a successor only if the primary is degraded, which a cut-off one is not.

## Fix

A successor that has ingested something, and is still behind after 4 s, is promoted, as that of a degraded primary is. One that has ingested nothing may be cut off too.

## Test

`tests/faults/test_cut_off_primary_with_backlog.py`.

## Cost

Such a failover takes 4 s longer than in release 0.2.0.
