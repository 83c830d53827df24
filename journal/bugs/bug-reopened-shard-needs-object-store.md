# An idle or restarted shard could not serve its cached layers without the object store

Found by an independent test of the cluster's history, by a model. Fixed.

## How it showed

During an outage a shard served a page, was idle for 45 s or restarted, and then failed the same read with `timeout`.

## Cause

A closed shard keeps only its manifest pointer, and manifests were read only from the object store.

## Fix

`ManifestCache` keeps one file for each shard, written after each load and publication, and checked by name and CRC. A complete scrub
removes the files of shards that have left. The options that were rejected:

- Manifests in memory do not survive a restart, and closed shards must stay small.
- In `DiskCache`, a manifest is the least recently used file of a hot shard, so it would be evicted first.
- Reading the copy first would hide a missing or damaged object from repair. The store gets 1 s, and only then is the copy used.

## Tests and cost

`test_reopened_shard_serves_cached_layers` in `tests/faults/test_store_outages.py`. Each publication adds one small unsynced write,
outside the budget of the disk cache. In an outage, the first read of a closed shard takes 1 s more. A crash between a publication and
that write leaves no usable copy, and after an upgrade a shard has none until it is first loaded.
