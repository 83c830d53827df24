# Nothing fails over without etcd or a controller

**Found by** the [independent promise check](../promise-check.md), by a model. **Open.**

**Symptom.** While etcd or all controllers are down, the shards of a failed server stay unreadable although another server runs. While etcd is down, a database does not open by its name.

**Cause.** Only the active controller changes a placement, and stores it in etcd. Only etcd proves that a name has not been reused.

The check also reported that opening by name waits for an outage of all controllers. It does not if the client has a shard server among its addresses, which asks etcd itself.

**Attempt.** None.

**Tests.** `test_shard_fails_over_without_the_control_plane` and `test_database_opens_by_name_without_etcd` in `tests/faults/test_calls_during_outages.py` are expected to fail. Both pass without the outage.

**A failover in progress.** A log leader that was appointed just before the outage is not elected until etcd returns. Each voter saves etcd's position before its vote, and the candidate then confirms its appointment there.
Without that, a rolled-back etcd could appoint a second leader of the same epoch, so the wait stays. `test_appointed_leader_is_elected_without_etcd` is expected to fail, and passes without the outage.
