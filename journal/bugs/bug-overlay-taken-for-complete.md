# An incomplete overlay counted as complete, and its pages read as zeros

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

On a mount, `global` was copied, and the copy renamed to `global`. The next mount logged `copy_finished`, and a table of 10,000 rows returned none.

## Cause

The existence of `data/global/pg_control` stood for the end of the copy. Only that exact path was redirected, so the rename of a directory created the file.

## Fix

- Until the copy is complete, `global` cannot be renamed, replaced or removed. Otherwise PostgreSQL could also have started on the holes without the mount.
- A `pg_control` proves the completion only if it is the hard link that the copy has made, or if the bitmap has every block of every existing file. Otherwise
  the mount is refused, and names the file to remove. That covers a file that was copied in by hand, and an overlay that release 0.3.0 has left in this state.
- The completion also sets the bits of removed files, whose paths PostgreSQL can reuse.

The link alone was my first rule. But `cp -r` and `pg_resetwal` break it in a complete overlay, whose local pages the next mount would then have
combined with the old `pg_control`. A flag in the description would have been missing from the complete overlays of earlier releases.

## Tests

`tests/mount/test_control_directory.py`, and two cases of `OverlayTest`.

## Cost

A mount of a complete overlay without the link reads its bitmap.
