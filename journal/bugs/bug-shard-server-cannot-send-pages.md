# A shard server that could send no large packets kept its shards

**Found by** an independent test of the core, by a model. A sibling of [a fixed bug](bug-shard-server-cannot-upload.md). Fixed.

**Symptom.** All packets above 1,500 bytes that one shard server sent were lost, as with a wrong MTU. It answered pings and ingested, but no page reached a client.
Every read of its shards without a warm replica failed for over 60 s, while another server was idle.

**Cause.** `DependencyMonitor` started its probe only after a failed or slow request of the storage engine. A stalled reply was no symptom, and a shard with a slow
log uploads nothing for minutes.

**Fix.** With each ping, a worker looks at the connections of [up to 128 page reads](bug-unaffected-reader-hides-stalled-replies.md), which it samples for 2 s each. Two consecutive retransmission timeouts start the probe, whose upload then fails, so the
server counts as degraded and is drained. The stall alone cannot decide that, because its usual cause is the client. A periodic probe would cost requests in a healthy cluster.

The first version used the latest read. A review by a model showed that, with 30 clients, that one is always too recent to have timed out.

**Cost and limit.** One `getsockopt` for each ping, and at most one probe in 5 s for each worker. A path that loses only the packets to clients, and not those to the object store, is not detected.

**Test.** `test_shard_leaves_server_that_cannot_send_pages`.

**Later.** The controller [probes each shard server with large packets](../reconciler.md#large-packets), so working uploads no longer hide the fault.
`tests/faults/test_stalled_replies_with_working_uploads.py` passes.
