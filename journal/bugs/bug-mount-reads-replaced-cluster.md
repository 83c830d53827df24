# A running mount served the pages of another cluster

Found by reading the code, and then reproduced, both by models. Fixed in two steps.

## Symptom

A local cluster was stopped, emptied and started again under a running mount, and another server was imported. The mount
returned that server's rows for a table that it had not fetched, and stored them in its overlay.

## Cause

The mount checked the database's identity at its start, and afterwards only the ID. A new cluster with the same addresses and
credentials starts at the same ID.

## Fix

After a fetch, the mount reads the control page, and compares the backup's `pg_control` in it. A check covers the fetches
that end within 100 ms of its start, which is far less than a new cluster needs. Random database IDs, or a cluster UUID in
each request, would protect all clients, but change the recovery's numbering or the protocol. Other long-lived clients were
therefore still exposed.

## Tests

`test_running_mount_refuses_pages_of_a_replaced_cluster` in `tests/mount/test_lost_history.py`.

## Cost

A second round trip for a fetch that follows no other within 100 ms. Fetches wait while the shard of the control page is
unavailable.

## Other clients

A later test, by a model, reproduced this for other clients. A Python client that had opened "db" read a page of the new
cluster's database "other", which had the same ID. Its writer appended to "other"; in that test both logs had the same end
LSN, system identifier and writer history. The C++ library was not tried.

`wal follow` is harder to mislead. It exited in 4 of 5 runs in which it ran during the replacement, and was still waiting
after 15 s in the fifth. Paused during the replacement, it refused a database with another name, and one imported from
another server. After a timeout of 30 s, it did continue with a database of the same name and ID that was empty or imported
from its own source.

| Option | Result |
|---|---|
| Database IDs that start at a random number | The smallest change, and the only one that protects released clients. Not built: IDs would have 12 digits in every path and message, and scripts that know the first ID would break |
| A UUID in each request, or in the route | Changes messages whose encoding released clients need |
| A check after each reconnection, before the first request | One more round trip in each failover |
| **The expected UUID as the first frame of each connection** | Chosen. The node enforces it, so the client does not wait for the reply |

A client adopts the UUID of the first node at which a request succeeds. The first reply to the binding itself would not do: a seed
address that has passed to a standby of another cluster would capture the client. Connections that are open by then get a second
binding. Only a controller refuses with the final `kNotFound`, because one server's address can be reused while the client's cluster runs.
`metadata recover` keeps the UUID. The follower service makes a new client for each restart of a follower, so it passes the UUID on.

`tests/oracle/test_replaced_cluster.py` covers both libraries, `wal follow` and the service, and `src/net/cluster_binding_test.cc` the foreign seed.

It costs one small frame in each direction for each connection. A client, or the follower service, must be restarted to use a new cluster.
Clients of 0.2.0 send no binding, and stay exposed.
