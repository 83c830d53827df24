# A restarted shard served a failed page while it caught up

Found by an independent test of the quarantine and repair fixes, by a model. Fixed.

## How it showed

A wrong version was in a published layer. During an outage of etcd or the object store, 20 MB of WAL and then the evidence arrived,
and the page was refused. After a kill of the server, the first read returned the wrong row. Later reads were refused again.

## Cause

[The earlier fix](bug-restart-drops-unpublished-quarantine.md) lists only flushed evidence in a manifest. The rest returns with the
log, but a read at an old LSN did not wait for that. A sealed shard's request for its successor's failures waited for at most 1 s.

## Fix

A replica answers neither a page read nor that request until it has ingested the log up to the commit index of its first
subscription, or is live. A shard that the same process has closed as idle has verified its log, and does not wait.

| Option | Outcome |
|---|---|
| Store unpublished failures on the local disk | Lost with the disk, and in a failover |
| Wait until the stream is live | Under a fast writer a replica can stay behind for long, and would serve nothing |
| Wait for a fixed commit index | Chosen |

Not covered: a log follower that is behind reports a lower commit index than the previous process had reached.

## Tests

`test_failure_with_unflushed_evidence_survives_a_restart` in `tests/faults/test_quarantine_outages.py`.

`ReadHintTest` got its lagging replica by a restart with replay held, and so required the faulty behavior. It now lets the idle
replica close and reopen at its pointer. Its assertions are unchanged.

## Cost

After a restart or a cold failover, page reads at old LSNs wait for the catch-up, as current ones do. Such a shard serves no page
while no log replica accepts its subscription. `SubscribeRequest` has type 207, because its response has the commit index.
