# A log leader that alone lacked the object store stopped log reads and collection

Found by an independent test of the core, by a model.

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

If the leader's release fails, the controller lists and removes the objects itself, and the leader only commits the new first index.
Both run the same code. The leader still tries first, because it remembers which directories are empty.
Appends under such a leader [stopped too](bug-leader-without-store-stops-appends.md), once its journal was full.

## Tests

`tests/faults/test_log_leader_without_store.py`.

## Cost

A slow read of the archive can be made on up to three servers.
Each release by the controller starts after 2 s, and lists the whole archive. It needs one more message type.
