# A long outage of etcd stopped ingest

Found by a comparison of the documents' promises, by a model. Fixed.

## How it showed

With etcd down and the object store working, a shard server stopped ingesting at 45% of its disk. Reads of later LSNs timed out, although
`docs/faults.md` says that they continue.

## Cause

A layer stayed pinned on the disk until its publication, which needs etcd.

## Fix

After a failed claim or publication, a shard uploads and unpins its layers if the worker's pinned files exceed half of their limit. A large merge
of such layers, or their rewrite in a new term, uploads each file as it is written, because its output can exceed the disk.

Orphans are uploaded too, under their names with term 0. The collector can delete those when etcd returns, before their rewrite ends. The shard then
rewinds and ingests the log again, as it does for any lost orphan. The log is released only up to the published position, so nothing is lost.

A split child shares files with its parent, so two uploads of one file can overlap, and the second could have read a file that was evicted and partly
fetched again. They are now serialized.

## Cost

Replaced uploads stay in the object store until etcd returns. A rewind after a long outage makes reads wait for the replay of that outage's log.
Reads of evicted layers need the object store.

## Tests

`LongEtcdOutageTest` ingests three times the disk, with and without a writer term. It was not run with real processes.
