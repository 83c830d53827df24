# `--source` refused a torn page with its old header

Found by an independent test of the connectors, by a model. Fixed.

## How it showed

A source with data checksums wrote a page while its WAL sender read it. The import failed at its end with `corruption`.

## Cause

Without WAL, a torn page was accepted only with an LSN within the backup, that is, with its new header.
[Turning off the server's verification](bug-source-import-refuses-damaged-map-page.md) had also turned off its second read of such a page.

## Fix

If a page has no other explanation, the import streams the backup's WAL from the server, and accepts the page if a record replaces or removes it.
Accepting every invalid page as a marker would hide real damage until a restore.

## Tests

`tests/oracle/test_torn_page_in_source_import.py` pauses one read of the source within a page.

## Cost

Such an import reads that WAL once more, and fails if the source switches its timeline within it.
