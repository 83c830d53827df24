# Load did not return to a server that was degraded or cut off

**Found by** an independent test of a fix, by a model. A sibling of [that bug](bug-load-stays-off-restarted-server.md).

**Symptom.** One of two shard servers loses its connections to the object store or to the log servers, and its three shards with reads move. None has returned five times
`--rebalance-delay` after the end of the fault. After a restart they return. docs/operations.md promises the return after "a failure or drain".

**Cause.** `ActiveController` calls `record_primaries` and `on_availability_change` only for changes of a server's health or record. A degraded or cut-off server stays up,
so its shards are not recorded and no rebalancing is scheduled.

**Fix.** [The reconciler](../reconciler.md) treats every change of a server's health alike. It had been feared that a server without shards looks recovered. But it keeps probing the store until that works, and the log servers
for 5 minutes. A return to a server that is still cut off is abandoned before the promotion, and each relapse doubles the delay.

**Test.** `tests/faults/test_return_after_degradation.py`.
