# Load does not return to a server that was degraded or cut off

**Found by** an independent test of a fix, by a model. A sibling of [that bug](bug-load-stays-off-restarted-server.md).

**Symptom.** One of two shard servers loses its connections to the object store or to the log servers, and its three shards with reads move. None has returned five times
`--rebalance-delay` after the end of the fault. After a restart they return. docs/operations.md promises the return after "a failure or drain".

**Cause.** `ActiveController` calls `record_primaries` and `on_availability_change` only for changes of a server's health or record. A degraded or cut-off server stays up,
so its shards are not recorded and no rebalancing is scheduled.

**Why it is open.** No fix was built. A server reports these faults only while its shards need the store or the log, so one without shards looks recovered.
Returning its shards at that point would move them back and forth for as long as the fault lasts. `shard migrate` returns them.

**Test.** `tests/faults/test_return_after_degradation.py`.
