# A deleted database left the files of interrupted uploads

Found by an independent test of the cluster's history, by a model. Fixed.

## How it showed

A server was killed during an upload to a directory store, and the database was deleted within an hour. Files named `.upload-*`, with
its log or layers, remained.

## Cause

A listing removes such a file only when it is an hour old, and the last listing of a deleted database is after a minute.

## Fix

Both passes of a deletion call `ObjectStore::remove_partial_uploads`. A lower age for all listings would break slow uploads.

## Tests and cost

`test_deletion_removes_interrupted_uploads` in `tests/faults/test_store_space.py`. It creates the files itself, because a kill rarely
meets an upload. Each pass lists the directory once more.
