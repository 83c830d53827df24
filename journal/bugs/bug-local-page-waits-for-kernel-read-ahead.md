# A mount's local page waited for its neighbors

Found by an independent test of the connectors, by a model. Fixed.

## How it showed

Without the cluster, reading two adjacent local pages took the whole `--read-timeout`.

## Cause

The kernel's read-ahead extended the request over pages that were not local, and asked for the local page alone only after that had failed.

## Fix

The kernel's read-ahead is limited to one page of PostgreSQL. The mount's own read-ahead still fetches in the background. Failing a mixed request
early would keep large requests, but the mount cannot tell them from a request that the kernel does not repeat.

## Tests

`tests/mount/test_kernel_read_ahead.py`.

## Cost

One request for each page. Reading a cold table of 55 MB took 0.24, 0.28 and 0.44 s instead of 0.16, 0.31 and 0.21 s, in alternating runs on a
loaded machine.
