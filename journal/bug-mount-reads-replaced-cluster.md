# A running mount served the pages of another cluster

Found by reading the code, and then reproduced, both by models. Partly fixed.

## Symptom

A local cluster was stopped, emptied and started again under a running mount, and another server was imported. The mount
returned that server's rows for a table that it had not fetched, and stored them in its overlay.

## Cause

The mount checked the database's identity at its start, and afterwards only the ID. A new cluster with the same addresses and
credentials starts at the same ID.

## Fix

After a fetch, the mount reads the control page, and compares the backup's `pg_control` in it. A check covers the fetches
that end within 100 ms of its start, which is far less than a new cluster needs. Random database IDs, or a cluster UUID in
each request, would protect all clients, but change the recovery's numbering or the protocol. Other long-lived clients are
therefore still exposed.

## Tests

`test_running_mount_refuses_pages_of_a_replaced_cluster` in `tests/mount/test_lost_history.py`.

## Cost

A second round trip for a fetch that follows no other within 100 ms. Fetches wait while the shard of the control page is
unavailable.

## Still open

A later test, by a model, reproduced this for other clients. A Python client that had opened "db" read a page of the new
cluster's database "other", which had the same ID. Its writer appended to "other"; in that test both logs had the same end
LSN, system identifier and writer history. The C++ library was not tried.

`wal follow` is harder to mislead. It exited in 4 of 5 runs in which it ran during the replacement, and was still waiting
after 15 s in the fifth. Paused during the replacement, it refused a database with another name, and one imported from
another server. After a timeout of 30 s, it did continue with a database of the same name and ID that was empty or imported
from its own source.

`tests/oracle/test_replaced_cluster.py` has three expected failures. No fix was attempted.
