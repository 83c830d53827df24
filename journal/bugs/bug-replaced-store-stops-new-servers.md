# A replacement of the object store ended the servers that had just started

Found by CI, in which `test_copy_without_the_uploads_of_an_etcd_outage_is_refused` failed once.

## How it showed

An outdated copy replaced the store during an outage of etcd. When etcd returned, two of three log servers exited with
`etcd_refused`, and an append failed after 60 s with `no majority`. `docs/operations.md` promises that running nodes treat
such a store as unreachable. Ten at a time on a loaded machine, 9 of 150 runs of the test failed, all in this way.

## Cause

A node exits if its store lacks the first marker that etcd records after the node's start, because it has then been started on
[the other copy](bug-nodes-on-two-copies-of-the-store.md). It looks for that marker every 3 s. If etcd failed sooner, the
check was still pending at etcd's return. It also required the marker of a worker, which an uploader records in etcd when the
store is replaced under it. So the report of a replacement was taken for proof of a wrong start.

The test normally ended between that report and the next poll, which hid the exits.

## Fix

The check of a start requires only the cluster's marker and the worker's own. Every upload, removal and listing still requires all
markers, so the copy is refused as before.

A store that is replaced before that check, by a copy without the cluster's marker, still ends the node. The node cannot tell that
from a start on the copy.

## Test

`test_server_that_started_just_before_the_etcd_outage_keeps_running` in `tests/faults/test_unrecorded_store_marker.py` failed in
4 of 4 runs without the fix. The test that showed the bug is unchanged.

## Cost

None.
