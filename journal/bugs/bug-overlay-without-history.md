# An overlay did not mount once its LSN was gone

Found by a review of the manual's limits, by a model. Fixed for local pages. No fix is possible for the others.

## Symptom

After its lease had expired and retention had passed, or after the deletion of the database, an overlay no longer mounted,
although it held synced commits. That included a completely copied overlay, whose lease the mount itself stops renewing.

## Cause

Each start read the database's identity and forks at the LSN.

## Fix

A complete overlay mounts without the cluster. Any other does with `--local-only`, and gives `EIO` for the pages that it
lacks. That is not automatic, because a mount that reports success promises its pages.

The pages that were never fetched cannot be recovered: the operator has deleted them, or has let the lease end. Leases
without expiry would let each forgotten clone stop retention for ever, and copying every page is what `--copy` does.
PostgreSQL can use a partial overlay only as far as it has the catalog pages of a query.

## Tests

`test_local_pages_are_readable_after_expiry_of_lease` and `test_copied_overlay_mounts_after_deletion_of_database` in
`tests/mount/test_lost_history.py`.

## Cost

These mounts do not check the database's name.
