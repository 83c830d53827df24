# A shard server stays primary if its large packets are lost only on the path to clients

A recorded limit of the [probes with large replies](../reconciler.md#large-packets), which a model has reproduced. **Open.**

**Symptom.** Packets of 4,000 bytes or more from a shard server to clients are lost. Every read of a page times out, although another server could serve it.

**Cause.** Only the controller probes the server, and its own path is intact.

**Rejected.** With reports from clients, one client with a broken link could move other tenants' shards.

**Test.** `tests/faults/test_large_packets_to_clients.py` is expected to fail. It passes if the controller loses those packets too.
