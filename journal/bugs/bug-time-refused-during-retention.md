# `restore --time` was refused while retention advanced

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

2 of 153 restores to a time well inside the window failed with "LSN too old".

## Cause

The search starts at the retention LSN of a route that was read earlier, and that LSN can advance until it is leased.

## Fix

The search, also that of `database show --times`, starts again from the new retention LSN, up to 10 times. Waiting for the
lease would not have sufficed, since the lease is what arrives too late, and it would make a restore need the controller.

## Tests

`test_time_is_found_although_retention_advances` in `tests/restore/test_targets.py`. Two earlier versions
stopped the command during a request to a shard, and passed without the fix, because a late reply refreshes the route. The test
now stops it while it waits for a lease.

## Cost

None.
