# A mount took bits whose sync had failed as durable

Suspected from the code in a review by a model, and reproduced in a unit test only. Fixed.

## How it showed

A sync of `bitmap` fails. The next mount writes the same block, and its sync succeeds. After a power loss the block has the store's content.

## Cause

After a failed writeback, Linux keeps the page cached and marks it clean. The sync at the start of a mount therefore wrote nothing.

## Fix

A mount takes no loaded bit as durable, so the first sync of each file writes its bits again. Rewriting the whole bitmap at the start would
fail on a full copy-on-write file system. `POSIX_FADV_DONTNEED` is only advice.

## Tests

`InheritedSegmentTest.NextMountStoresBitsWhoseSyncHasFailed`.

## Cost

Two more syncs in each mount for every opened file that has local blocks, at the latest at the unmount.
