# After a rename with a failed sync, the old name led to the renamed file

Found by a model's reading of [the FUSE layer](../one-fuse-layer.md). Fixed.

## How it showed

A program renames `state.tmp` to `state` on a mount, and the sync of the directory fails. It then writes `state.tmp` again, and so overwrites `state` in place.

## Cause

The overlay has the new names, but the kernel keeps its cached ones after an error.

## Fix

After such a failure, every operation on a path fails with `EIO` until the next mount. Open files continue to work.

| Option | Why not |
|---|---|
| Undo the rename | A replaced file is gone, and the disk has just failed |
| Invalidate the kernel's entries | That waits for the directory's lock, which the rename holds until its reply, so the caller's next `open` can come first |
| Reply with success | The rename is not durable, and `syncfs` would never report that |

## Test

`tests/mount/test_failed_rename.py`, which injects the error with a hook.

## Cost

One such failure needs a new mount. Until then, `stat` can still show the old names from the kernel's cache.
