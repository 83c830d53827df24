# A rebuild ended a quarantine without changing the page

Found by an independent test of the quarantine and repair fixes, by a model. Fixed.

## How it showed

Release 0.2.0 had stored an image of a page in a `FILE_COPY` database. After the upgrade the page failed verification. `scrub` then
printed `repaired_from log`, and every read returned the wrong row. No release has this bug.

## Cause

A rebuild counts as a repair if it changes the value, and it compared encoded images. [An earlier fix](bug-copy-of-quarantined-page.md)
added `source_start_lsn` to them. An image of layer version 3 lacks it, and a replay through the copy sets it.

## Fix

The comparison takes only what a read returns: the page, the size, and an orphan delta. Resetting the new field, as was already done
for `visible_lsn`, would have let the next new field cause the same bug.

The same test suspected a sibling, which a unit test confirmed: the two replays used different LSNs if the store was catching up
below the failure, so ingest counted as a repair. The LSN is now chosen once.

## Tests

`KeyRebuildTest.ReplacingAnImageOfVersion3IsNoRepair` and `KeyRebuildTest.IngestDuringTheRebuildIsNoRepair`.

## Cost

None.
