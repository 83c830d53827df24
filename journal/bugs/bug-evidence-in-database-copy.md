# A version that failed in a database copy was served by its source

Found by an independent test of the quarantine and repair fixes, by a model. Fixed.

## How it showed

A wrong record, two `FILE_COPY` databases, and then a hint image in one of them. That copy was refused. The source and the other copy
returned the same wrong bytes. A template is rarely read, so this is the usual direction.

## Cause

A failure named only the checked key, and reads looked only from a copy to its sources.

## Fix

If an image contradicts a copied page whose `pd_lsn` is not above the copy, the source's version is quarantined too, and so on along
a series of copies. The other copies then fail by [the existing check](bug-copy-of-quarantined-page.md). `pd_lsn` also decides for a
materialized copy, whose chain no longer shows whether it has changed. A read first verifies the pending images of its copies.

A page that has changed since the copy does not affect the source, because the error can be in that change.

## Tests

`test_version_that_fails_in_a_copy_is_refused_everywhere` in `tests/faults/test_quarantine_copies.py`.

## Cost

If the shard has missed the only change of a copied page, the source's intact version is refused too.
