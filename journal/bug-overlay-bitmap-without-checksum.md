# A flipped bit in an overlay's bitmap gives a wrong page

Found by reading the code, and then reproduced, both by models. Open.

## How it shows

One bit of the file `bitmap` is flipped between two mounts. If it was set, the mount returns the store's page instead of a
synced local write. If it was clear, the mount returns the local file's hole instead of the page. Neither gives an error.
Without the flip, both pages are right.

## Cause

The bitmap has no checksum, and alone decides whether a block is local.

## Fix

None was attempted. Bits are only ever set, so a torn write leaves a valid bitmap. A checksum has to keep that property, for
example with one for each sector, and needs a new version of the overlay's format.

## Tests

`tests/mount/test_damaged_bitmap.py` is expected to fail, for both directions.
