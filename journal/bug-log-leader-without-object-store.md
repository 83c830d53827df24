# A log leader that alone lacked the object store stopped log reads and collection

Found by an independent test of the core, by a model. Reads and collection are fixed; the release of the log is open.

## How it showed

Packets from the leader's server to S3 were dropped. Appends continued, because the followers archived. `verify` timed out at the
first entry that had left the journal, and no replaced layer or manifest of the database was deleted.

## Cause

Clients and repairs read the log from the leader, which read the archive only itself. The controller collected only after a
successful release of the log, for which the leader lists the archive.

## Fix

If a read of the archive fails or takes 1 s, the server also asks the log's other replicas, and for the next 5 s without that delay. This
covers released clients too, and an entry that only a follower's journal has intact. The controller collects regardless of the release.

Replacing the leader was rejected. A timeout of the release does not tell this fault from a long listing, which each new leader
repeats, or from an outage of the store for all servers.

## Open

The archive is not released until the leader reaches the store again or is replaced; stopping or draining its server does that. A fix
would let the controller list and remove the objects, and the leader only commit the new first index. That has not been tried.

## Tests

`tests/faults/test_log_leader_without_store.py`; `test_log_is_released` is expected to fail.

## Cost

A slow read of the archive can be made on up to three servers.
