# Nodes could run on two copies of the object store

Found by the author of [the store's identity](../store-identity.md), a model, and left as a limit.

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

A copy was still accepted between an upload and its marker, which is up to about 1 s, or longer while etcd takes no writes. It would have to
be made after the previous marker, and swapped in within that time. I thought that closing that gap would stop archiving during an outage of etcd.

**Tests.** `tests/faults/test_undetected_wrong_store.py`, `test_copied_object_store.py` and `tests/simulation/store_identity_test.cc`.

**Cost.** A read of etcd for each check. A worker that uploads adds a PUT, three GETs, a DELETE and an etcd transaction about once a second
at most: 27 markers in a slow database's hour, beside 65 other PUTs and listings. A store that is restored from any older copy needs `metadata recover --force`.

Two simulations depended on their random numbers, which any new request shifts. `SlowDatabaseTest` counted the 35 or more writes and listings
with which six nodes race to create the identity; it now starts after them, with a limit of 70 instead of 100, and bounds the markers separately.
`ShardsOfKilledServerShareOnePassAndDelayNoCommit` assumed that no shard had just flushed, and now waits for that.

`test_deletion_frees_a_full_store` failed in about one of 20 runs. A restarted server's first upload waited for the controller's backup, which
needed the space that the deletion freed, and so arrived after the purge, whose next pass was 60 s later. Failing an upload that had waited for 1 s
still left one failure in 30 runs. The purge now has another pass after 15 s.

## Third attempt

A copy from an outage of etcd lacked a later archive object and replaced the store. When etcd returned, the cluster recorded a new marker in it.
But the uploader knows what it has uploaded, without etcd.

| Option | Result |
|---|---|
| An upload waits until etcd has recorded its marker | Archiving stops in an outage of etcd |
| A worker requires its last upload | No further PUT, but others may remove that object, and its real loss would refuse the store |
| Keep the S3 receipt of that upload | It is removed after its object too, and a directory store has none |
| A marker of the worker only while etcd is unreadable | Leaves the last second open, which includes the flushes of a stopping server |
| **Each worker advances a series of its own before an upload returns** | Chosen, beside the cluster's series; see `metadata/worker_marker.h` |

The worker writes its next marker, and then looks for the previous one, the new one and the upload. So a replacement at any moment either fails
the upload or leaves a store without that marker. Its directory records the marker for a restart; a full or blocked disk delays an upload by at most 200 ms.
Any marker two or more steps later also passes, so a rolled-back disk refuses nothing.

A worker that misses its marker records it in etcd, and every node then requires it. It does not replace the cluster's marker there, as I first planned:
others may have uploaded to the copy meanwhile, and a return to the original would lose those objects. In that case both stores are refused until one has the objects of both.

**Tests.** `tests/faults/test_unrecorded_store_marker.py`, with running and with restarted nodes. `NoTimeOfAReplacementHidesTheLossOfAnUpload` replaces
the store at 80 moments of an upload.

**Cost.** Each upload, or group of concurrent ones, takes a PUT, a GET, a DELETE and a synced local file more, and each upload a lookup, which is a listing on S3.
All but the DELETE delay it; the latency was not measured. An empty S3 object is now one copy of the identity instead of four requests. A slow database's hour has 32
such markers, and `SlowDatabaseTest` bounds them separately. An erased disk or a recovery leaves two empty objects for each worker. There are two new formats, `PSWM` and `PSWF`.

## Remainder

The copy is accepted while the uploader is down, and for good if its disk is lost too, before etcd has a marker that follows the upload. In an outage of etcd, nothing
but the original store and that disk then knows of the upload, so no check of the copy and etcd can tell this history from one without it. Only a further
synchronous witness could, such as the other replicas of a log, and uploads would then depend on it.

The journals and the log now restore what such a copy lacks, in the [read-back](../read-back.md) before they drop it (`tests/faults/test_archive_read_back.py`). Objects whose source was
deleted before the replacement were lost.

## Fourth attempt

The witness need not precede the upload, only the loss of its source. Each replica now advances its own series after the read-back of a trim, so a copy that lacks trimmed entries is refused by all three log servers, and then by every node.
The trim does not wait for that marker, because a follower that is cut off from the store, or a full store, must not stop its journal.

**Test.** `TrimmedLogTest` in `src/controller`. **Cost.** A marker for each read-back before a trim, or group of concurrent ones.

The copy is still accepted if no disk with such a marker returns, and etcd has no later one. The case `trims` of `test_journals_restore_the_uploads_that_an_accepted_copy_of_the_store_lacks` is expected to fail.
No check can tell that: the copy, etcd and the remaining disks then have no trace of the uploads.
The second reader agreed only if every log disk that has trimmed is lost. The test keeps the journals and removes only their marker files, as a crash between a trim and its marker would on one server. A journal's base is then beyond the
copy's archive, so a start could compare the two. It could not tell an older copy from lost objects, which `scrub` already reports.
