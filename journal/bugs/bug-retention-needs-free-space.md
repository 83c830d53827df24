# Retention cannot free a full object store

Found by an independent stress test, by a model, from the code behind [the deletion's bug](bug-full-store-cannot-be-freed.md). Open.

## How it shows

With a full store, `database set-retention --retention 0` removes nothing, and the retention LSN stays. No data is lost. Add space, or
delete a database.

## Cause

Retention writes before it removes: page images and merged layers, their manifests, and the backup that names them.

## Why it is open

The order keeps a recovery possible, so it cannot be reversed. A fix needs a reserve that only retention may use, of the size of a
shard's layers, and S3 does not report its free space. No attempt was made.

## Test

`test_retention_advances_in_a_full_store` in `tests/faults/test_store_space.py` is expected to fail.

## Options that were considered later

| Option | Problem |
|---|---|
| A reserve object, as the [journal](bug-election-fills-journal-disk.md#a-disk-that-other-data-fills) has | A journal has one writer, which stops accepting entries. Here every server's retried flushes and archive uploads would take the space first |
| Remove the backup instead of replacing it, as a deletion does | The database would not survive a loss of etcd, and the images still need space |
