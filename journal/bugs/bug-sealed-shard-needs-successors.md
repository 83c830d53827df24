# Reads of a sealed shard depended on its successors' manifests and links

A regression of [the fix for the sealed shard's quarantine](bug-sealed-shard-misses-quarantine.md). A model's review of the documents found the
first case, and an independent test of partitions, by a model, the second. Both are fixed; a third is open.

## How it showed

1. Without the object store, cached reads below a cutover failed if a child had moved to a server without a copy of its manifest.
2. With one broken link between the servers of a parent and a child, those reads failed for as long as the fault lasted. No server was down, so nothing moved.

## Cause

The parent needs each later shard's failures. It asked only that shard's primary, directly, which always loaded its manifest first.

## Fix

A shard with a sealed predecessor marks a manifest's name if it has no quarantine and no pending version. The pointer in etcd then
answers for it. Nor does a child need a manifest that it has inherited, because the shard that wrote it has the same entries. A mark for
pending versions instead would have taken the unmarked manifests of 0.2.0 for clean, although they can have a quarantine.
The first mark was `.verified.manifest`, which broke tests that parse the documented pattern of names. It is now a leading zero in the sequence number.

After a failed request, the parent asks through a random log replica for 60 s, or [until all of them have failed](bug-relay-returns-to-broken-link.md). Every shard server that keeps its shards
reaches one. Relaying through shard servers would need a third one, and a migration would discard a warm cache.

## What remains, and why

A parent that reaches neither the child nor a relay receives the same messages, none, whether or not the child has failed the page. It must
refuse in the first history, and so refuses in both. The same holds while the child's server is down, until its failover, and if the child's
failures or pending evidence are only in an unreachable object store. Release 0.2.0 served these reads, and failed pages with them.

## Tests

In `tests/faults/test_quarantine_availability.py`, `test_sealed_shard_serves_cached_pages_while_its_children_lack_their_manifests`, and
`test_sealed_shard_that_is_cut_off_from_its_children_serves_healthy_pages`, whose case `all_paths` is expected to fail.

## Cost

Message type 336, for which log servers connect to shard servers. On a silent link, reads wait 1.5 s once a minute.

## Later

Fixed by [read leases](../read-leases.md). A sealed shard reads findings from the log, and sends nothing to its successors.
