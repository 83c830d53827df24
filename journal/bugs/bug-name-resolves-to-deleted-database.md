# A stale node gave clients a deleted database under its reused name

**Found by** two independent tests, of the clients and of the operator's tools, by models.

**Symptom.** A shard server is cut off from the other nodes, or removed while paused. `shop` is deleted and created again. A new
client that finds the controller silent for 115 ms asks that server, and reads the deleted database's pages with valid checksums.

**Cause.** Any node answered `GetRoute` by name from its own copy, however old. A replaced controller did the same for up to 3 s
by its clock. Requests by ID were never affected, since IDs are not reused.

**Options.**

- Answering only while the controller's pings are recent rests on a clock, and ends the promise that shard servers give routes
  while no controller is active.
- A check in the clients cannot tell a controller's answer from a shard server's without a new message, and leaves released
  clients wrong.
- Confirming with etcd alone is simplest, but no client could then start during an outage of etcd.
- A majority of the route's log members is not enough: the stale route can name members that were replaced while cut off.

**Fix.** A node confirms a request by name alone with a read of etcd (`confirm_database_name`). If etcd is silent for 100 ms, the
answer of the log's leader, which needs a quorum, also counts. That is sound only if the former log has stopped before the name is
reused, so `database create` waits until all but one of that log's members have confirmed the deletion, have a new disk or are marked
lost. The C++ client's refresh now sends the ID, as Python's did, so a failover causes no reads of etcd.

**Tests.** `tests/clients/test_reused_name.py`. `MissedRemovalTest` now asks by ID, because it checks what a worker holds.

**Cost.** One read of etcd for each opening of a database. While etcd and the log's leader are both down, a new client cannot open a
database; open ones continue. After `database delete --force` with two of its log servers down, the name is reserved until one returns
or is marked lost.

**Second fix.** Log servers that were marked lost but still ran, cut off from etcd, confirmed the deleted name to a client on their side. They cannot tell
that from an outage of etcd. Since 0.3.0 only etcd confirms a name, and the reservation of names is deleted. During an outage of etcd, opening a database needs its ID.
The test is `test_lost_log_servers_do_not_confirm_a_reused_name`.
