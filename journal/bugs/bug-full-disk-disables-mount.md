# A briefly full disk disabled a mount

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

The overlay's disk was full during one checkpoint. Afterwards reads of local pages failed with `ENOSPC`, and PostgreSQL did
not start until a remount.

## Cause

`bitmap` was a hole, so storing a bit needed space. The failed write was kept as a permanent error of all files, although
only a failed sync can discard data.

## Fix

The mount allocates `bitmap` at its start. A failed write of it fails only that request, which matters on file systems that
copy on write. A failed sync stays permanent, and is now logged. The first WAL segment stays sparse: a failed write there is
an ordinary `ENOSPC`.

## Tests

`test_full_disk_leaves_local_pages_usable` in `tests/mount/test_disk_faults.py`;
`InheritedSegmentTest.FailedWriteOfBitmapIsNotPermanent`.

## Cost

16 KiB of disk for each GB of relations.
