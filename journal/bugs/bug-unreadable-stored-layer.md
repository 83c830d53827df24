# An unreadable sector of a stored layer was never repaired

## How it showed

An independent stress test, by a model, found it in 0.2.0. 4 KiB of a layer in a directory store returned EIO. `scrub` had no
finding and reads were `unavailable`, while the same sector with zeros was repaired. The data would have gone with the log.

## Cause

The directory store reported every read error as an outage.

## Fix

Calling every EIO damage would be wrong too: a failed device or a stale NFS handle would give clients a final error, and lost
ranges after an hour. So the store reads again through a new descriptor, and reports corruption only if a small write succeeds
before and after that read. My first probe read the identity object. That is empty, so the read touches no device.

A fetch covers more than its blocks. After such an error the cache asks for the exact extent, so that the sector's neighbors are
not lost with it. The store also repeats a failed lookup after it has seen its root, because an outage that ended in between made
an intact object look missing. These two have no test of their own.

## Tests

`test_unreadable_sector_of_stored_layer_is_repaired`.

## Cost

Two small writes for each failed read. In a full or read-only store, a bad sector is still an outage.
