# An entry never expired after a series of copies was dropped

Found by an independent test of the quarantine and repair fixes, by a model. Fixed.

## How it showed

Copies `postgres` to `a` to `b` of a failed version, then `DROP DATABASE a` and `b`. The entry stayed, and with it the alert and the
refusal of merges. No release has this bug.

## Cause

The manifest rightly kept the copy to `a` at its drop, because `b` derived from it, and never visited it again.

## Fix

The manifest marks a remembered copy as dropped, since the drop's barrier can be gone before the next drop arrives. Each compaction of
the oldest layer removes the dropped copies from which no remaining one derives.

## Tests

`test_entry_is_removed_after_a_series_of_copies_is_dropped_source_first` in `tests/faults/test_quarantine_copies.py`, and
`KeyRebuildTest.EntryExpiresWithTheLastOfASeriesOfCopies`, which has a compaction and a restart between the drops.

## Cost

One flag for each expired copy in manifest version 4.
