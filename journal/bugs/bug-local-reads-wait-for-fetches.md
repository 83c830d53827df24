# Reads of local pages waited behind fetches

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

With the cluster down and 300 sessions waiting for pages, a read of a local file took 8.5 s of a timeout of 10 s.

## Cause

Buffered reads are background requests of FUSE, of which the mount allowed 128, although it had 1,024 threads.

## Fix

One limit of 16,384 applies to both; threads start on demand. Synchronous reads would need no limit, but would make the
kernel's read-ahead block the reader. For a mount without root, the kernel caps the limit at the parameter `max_user_bgreq`
of its FUSE module.

## Tests

`test_local_read_does_not_wait_behind_fetches` in `tests/mount/test_file_system.py`.

## Cost

One thread for each waiting read.
