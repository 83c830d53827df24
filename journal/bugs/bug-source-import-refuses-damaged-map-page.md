# `--source` failed at a damaged visibility map page

Suspected from the code in an independent test of the PostgreSQL connectors, by a model, and then reproduced. Fixed.

## How it showed

With data checksums, the import failed with `checksum verification failure during base backup`. The documents promise zeros
for such a page.

## Cause

The server verified checksums too, and makes no exception for map forks.

## Fix

`BASE_BACKUP` runs with `VERIFY_CHECKSUMS false`. The import verifies every page itself.

## Tests

`tests/oracle/test_import_input.py`: `test_source_import_zeroes_a_damaged_map_page`.

## Cost

None.
