# Nodes could run on two copies of the object store

Found by the author of [the store's identity](store-identity.md), a model, and left as a limit.

## How it showed

After a move of the store, one shard server still used the other copy. It uploaded and published layers that no other node
could read. A controller on that copy stored the backups there.

## Cause

A copy has the identity object too.

## Fix

A copy lacks whatever was written after it was made, and the cluster's backup already records each server's incarnation. A
server therefore uploads nothing until its store has a backup that names its present start. For controllers, each term
records the name of its first backup in etcd, and a controller whose store has only older ones exits when it takes over.

The alternative was a new identity at each start of a node. The first node to start on an outdated copy would then have made
that copy the cluster's.

This did not detect a copy that replaces the store at the same address under a running process, or one whose cluster backup
is unreadable.

## Tests

`tests/faults/test_copied_object_store.py`.

## Cost

A server's first upload waits until an active controller has stored a backup, normally within 1 s of the server's start. One
etcd write for each term. A cluster whose store was restored from an earlier term needs `metadata recover --force`.

## Second attempt

Later tests, by models, showed three gaps. A server checked the backup only before its first upload, so it uploaded to an older copy that
then replaced the store's directory. A copy without a readable cluster backup passed. And a shard server on the other copy took shards,
whose reads it failed.

| Option | Result |
|---|---|
| Record every cluster backup in etcd | No further PUT, but a slow cluster stored only three backups in an hour, and a lost backup looks like an old copy |
| Record the last uploaded object in etcd | Its real loss would then refuse the store, and with it the repair |
| A marker for each worker | A worker that has uploaded nothing since the copy was made would accept it |
| **One marker for the cluster, which any worker advances after its uploads** | Chosen; see `metadata/store_marker.h` |

Each check now reads the marker that etcd names, in place of the identity. It waits at most 200 ms for etcd, and otherwise uses the last
known marker. A node whose store lacks the marker exits at its registration. If nothing has been uploaded since the copy was made, it exits
when it misses the first marker after its start, which the controller's backup of that start causes. After that, a missing marker is an outage.

The first version listed the markers in each check, and tripled the requests that are billed as writes. An advance must look for its
predecessor after its own PUT, and ignore its own marker there: otherwise a copy that is swapped in at that moment becomes the current one.

A copy is still accepted between an upload and its marker, which is up to about 1 s, or longer while etcd takes no writes. It would have to
be made after the previous marker, and swapped in within that time. Closing that gap would stop archiving during an outage of etcd.

**Tests.** `tests/faults/test_undetected_wrong_store.py`, `test_copied_object_store.py` and `tests/simulation/store_identity_test.cc`.

**Cost.** A read of etcd for each check. A worker that uploads adds a PUT, three GETs, a DELETE and an etcd transaction about once a second
at most: 27 markers in a slow database's hour, beside 65 other PUTs and listings. A store that is restored from any older copy needs `metadata recover --force`.

Two simulations depended on their random numbers, which any new request shifts. `SlowDatabaseTest` counted the 35 or more writes and listings
with which six nodes race to create the identity; it now starts after them, with a limit of 70 instead of 100, and bounds the markers separately.
`ShardsOfKilledServerShareOnePassAndDelayNoCommit` assumed that no shard had just flushed, and now waits for that.

`test_deletion_frees_a_full_store` failed in about one of 20 runs. A restarted server's first upload waited for the controller's backup, which
needed the space that the deletion freed, and so arrived after the purge, whose next pass was 60 s later. Failing an upload that had waited for 1 s
still left one failure in 30 runs. The purge now has another pass after 15 s.

## Still open

`test_copy_without_the_uploads_of_an_etcd_outage_is_refused` in `tests/faults/test_unrecorded_store_marker.py` is expected to fail. A copy from
an outage of etcd lacks a later archive object and replaces the store. When etcd returns, the cluster records a new marker in that copy.
