# A dead mount behind a symbolic link was not removed

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

After a kill, the same command failed with "failed to unmount: Invalid argument".

## Cause

The mount used the resolved path, and the cleanup the given one. `fusermount3` does not follow a link in the last component.

## Fix

The cleanup follows these links itself. `realpath` was not used, because it can examine the dead mount and fail.

## Tests

`test_dead_mount_behind_symbolic_link_is_removed` in `tests/mount/test_file_system.py`.

## Cost

None.
