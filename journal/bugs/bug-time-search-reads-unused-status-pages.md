# `restore --time` read 262,000 status pages near a wraparound

Seen in an independent test by a model. Fixed.

## How it showed

With transaction IDs just below 2^32, the restore of a small database read 266,107 keys.

## Cause

The search read every block below the size of the status relation, which is sparse.

## Fix

It reads the pages from the base backup's oldest ID to the next ID. The oldest ID at the first retained LSN would give fewer pages, but could
omit the page with the last commit before that LSN.

## Tests

`tests/restore/test_time_near_wraparound.py`.

## Cost

One read of the control page. The number of pages still grows with the IDs that were assigned since the backup.
