# A shard server that lost etcd during ingest kept its shards

**Found by** an independent test of the core, by a model.

**Symptom.** Packets from one shard server to etcd were dropped during plain appends. Its publications failed, ingest paused at 45% of its disk, and every read at the
commit LSN timed out, while two healthy servers were idle.

**Cause.** `DependencyMonitor` probes only after a symptom. Its first version knew failed disk writes, failed requests to the object store and a slow attach. A failed
publication was none of them. The earlier test cut etcd off before an attach, and a server's first upload needs etcd too, so both hid the gap.

**Fix.** Every transient failure of a store's background work is a symptom. The probes decide, so a false symptom costs one probe. Probing without symptoms was rejected:
1,000 servers would double the load of an idle etcd.

**Test.** `test_attached_shard_leaves_server_without_etcd`.

**Cost.** A probe, with a synced write of 1 MiB, after each ping that follows a failure.
