# After a lazy unmount, a compute changed the files at its mount point

Found by an independent test of the clients, by a model's reading, and reproduced on real processes. Fixed.

## How it showed

| After `fusermount3 -uz` | Result |
|---|---|
| Files with the names of two relations were created at the path of a compute with data checksums | The compute punched holes in them |
| The compute's server ran a checkpoint | It opened `global/pg_control` at that path for writing, and panicked because none existed |
| A second `mount` started at the path, and the first got `SIGTERM` | The first unmounted the second |

## Cause

The session continues while a file is open. `CacheInvalidator`, PostgreSQL and libfuse then all use a path that leads elsewhere.

## Fix

A session knows the device of its mount. The invalidator changes only files of that device, a session unmounts only a path that shows it, and a compute replaces its server when the path shows another.

PostgreSQL can still write there until the compute's next check of its state. The compute then mounts at its path again, which hides what has been put there.

## Tests

`tests/compute/test_detached_mount.py`, and `test_stop_after_a_lazy_unmount_spares_the_next_mount_at_that_path` in `tests/mount/test_concurrent_operations.py`.
A test of the holes failed without the invalidator's check and passed with it. It is not in the suite, because the server's replacement now precedes the invalidation.

## Cost

One `statx` for each check of a compute's state, and for each invalidated file. A lazy unmount ends a compute's connections at once instead of at the next checkpoint.
