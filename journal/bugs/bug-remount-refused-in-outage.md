# A remount needed a controller although its lease was valid

Suspected from the code in a review by a model, and then reproduced. Fixed.

## How it showed

With the controllers down, a mount that had just been killed could not start again, although the shards served its pages.

## Cause

Since [the lease became mandatory](bug-mount-without-lease.md), every start waited for a new grant.

## Fix

The overlay's file `lease` records until when the last granted lease lasts. If no grant arrives within 5 s and that time has not come, the
mount starts, and renews in the background. Mounting every existing overlay would accept commits on an LSN that nothing retains.

## Tests

`tests/mount/test_remount_in_outage.py`, with an expired lease as the control. An outage of the object store takes the same path, and was not run.

## Cost

The record can be a quarter of the duration behind. It depends on the local clock, and [can miss](bug-released-lease-stays-recorded.md) a `database release-lease`.
For that reason release 0.3.0 removes the record again, and refuses such a mount without `--local-only`.
