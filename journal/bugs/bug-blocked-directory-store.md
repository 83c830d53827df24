# A directory store that blocked stopped appends, cached reads and restarts

Found by an independent test of the log and by an independent stress test, each by a model. Fixed.

## How it showed

The store's file system was frozen, or was a FUSE mount that did not respond, like a hard NFS mount. Appends failed with `no majority`
after 270 MiB. A shard worker's event loop blocked in `io_uring_enter`. A restarting log server never registered.

## Cause

`DirectoryStore` used the worker's ring, the I/O pool of the journal and the cache, and the background pool, without a timeout.
`open_directory_store` made its system calls on the worker's thread.

## Fix

`DirectoryJobRunner` runs every system call on the store in a separate pool, at most 64 for each worker, with a timeout of 30 s. That
includes `close`, which also blocks. A start waits 3 s for the root directory. A second `SystemDisk` would have been less code, but it
calls `fstat` and `preadv2` on the event loop, and the runtime's destructor waits for its jobs. Layers that are read in place keep
using the ring, since they are on the cache's own file system.

## Tests and cost

`test_frozen_directory_stops_no_append` and `test_stalled_directory_stops_no_restart_or_cached_read` in
`tests/faults/test_store_outages.py`. Each read of the store takes a switch to another thread and back; this was not measured.
A process can have 64 more threads.
