# One stopped log made `--from-archive` refuse the whole cluster

Found by an independent test of the recovery's fixes, by a model.

## How it showed

A log had lost one disk, and its other disks were rolled back below its archive, so it elected no leader. `--from-archive` refused all databases, and advised erasing every log disk.

## Cause

The recovery counted two copies as a log that can elect a leader. It did not apply the election's comparison with the archive.

## Fix

A log with a lost voter that ends before its archive counts as lost. `--from-archive` replaces that database, and a recovery without the option advises it.

## Rejected

A log with three rolled-back disks is still refused. It would elect a leader after the recovery, and the renamed database would reuse the indexes of its archive.

## Tests

`test_log_that_has_stopped_below_its_archive_is_replaced` in `tests/faults/test_repeated_recovery.py`.

## Cost

None.
