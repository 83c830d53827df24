# A shard server without etcd, the object store or disk space kept its shards

Found by an independent test of the core, by a model, as three bugs with one cause. Fixed.

## How it showed

| One shard server | Result, while healthy servers were idle |
|---|---|
| Cannot reach etcd | After a split on it or a failover to it, reads failed with `is not attached` |
| Has a disk that stays full | Replay stopped, and reads at new LSNs timed out |
| Cannot reach S3 | Reads of uncached layers timed out |

## Cause

A shard worker answered every ping as healthy, and the controller had no other evidence.

## Fix

After a failed write, fetch or upload, or an attach that lasts 1 s, `DependencyMonitor` probes the disk, etcd and the store until all
work. After 3 s it reports `is_healthy=false`. The controller marks the server as degraded: it gets new replicas only if no other
server can take them, and its primaries migrate to healthy servers.

- Treating it as down, like a log server, would turn an outage of the store into a failover of every shard, and discard the caches
  that still serve. A migration [keeps the source](bug-move-during-store-outage.md) until the target can serve.
- The controller starts those migrations only if it reaches the store and etcd itself, and the report lasts 3 s more.
- Two attempts failed the test of the full disk. The first guess was that the probe's 1 MiB still fitted, so writes of layers that keep
  failing for 3 s now count too. That did not help: a secondary cannot catch up if the log since the last manifest exceeds its memory,
  and this primary publishes none. Such a target is promoted after 4 s. The source stays until the target is ready, and becomes the
  primary again if the target is degraded too.
- Periodic probes would cost an idle fleet thousands of requests each second.

## Tests and cost

`tests/faults/test_degraded_servers.py`. A shard leaves about 8 s after the first failure, and an S3 request fails only after 10 s.
A fault of that length now moves shards, and their caches are copied. A disk that blocks without an error gives no symptom.
A degraded server keeps its warm replicas. The same mistake is [open for the controller](bug-controller-without-object-store.md).
