# A listing of a mount consumed the error that `sync -f` had to report

**Found by** an independent test of the durability and mount fixes, by a model.

**Symptom.** A writeback of the overlay failed. After `ls MOUNT_POINT`, `sync -f MOUNT_POINT` succeeded, and the content was
gone.

**Cause.** The mount [calls `syncfs` when its root is opened](bug-syncfs-on-mount.md), and did so on a new descriptor. Linux
reports an error to a new descriptor only if nobody has seen it, so the listing got it. The background copy had the same
mistake: it repeated a failed `syncfs`, and then declared the overlay durable.

**Fix.** All these calls use the descriptor that is open since the start, and a failure is kept until the next mount.
Exempting opens with `O_DIRECTORY` would keep listings working, but a caller of `syncfs` may pass that flag too.

**Test.** `tests/mount/test_syncfs_after_listing.py`.

**Cost.** After a failed writeback anywhere on the overlay's file system, the root cannot be opened and `--copy` does not
finish until the next mount. Files below the root stay accessible.
