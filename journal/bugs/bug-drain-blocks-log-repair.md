# A draining log server blocked the rebuild of another one's empty disk

Found by an independent test of the core, by a model.

## How it showed

One of three log servers is draining, which moves only its leaderships. Another returns with an empty disk. Its replica is never rebuilt in any log that lists
the draining member first, and `node wait` times out with `is replacing a member`. Those logs acknowledge appends with two copies until `node undrain`, and the
failure of either stops them.

## Cause

`repair_members` in `src/controller/placement_repair.cc` returns at the first member that needs a replacement, also if `replace_member` finds no server for it.
It never reaches the member with the lost disk, which its own server could replace.

## Fix

The search continues with the next member after a failed replacement. That also covers a member that is down for good and has no replacement.

## Test

`tests/faults/test_empty_disk_during_drain.py`.

## Cost

None.
