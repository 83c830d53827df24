# Zeros in a later header ended a tablespace's archive

Found by an independent test of these fixes, by a model.

## How it showed

A tar backup has no manifest, and a header in the middle of a tablespace's archive is overwritten with zeros. The import, `wal append` and `restore` succeed.
A table in that tablespace has 57 of its 10,001 rows. Release 0.2.0 does the same. [An earlier fix](bug-empty-tablespace-archive-is-accepted.md) covers only the first header.

## Cause

libarchive reports the end of the archive at a block of zeros, and `TarReader` does not check that only zeros follow.

## Fix

With libarchive's option `tar:read_concatenated_archives`, the reader continues after zeros, and fails at the content that follows the lost header.
Zeros that cover exactly a whole member still lose that one file, as a missing file of a plain backup without a manifest does.

## Test

`tests/oracle/test_zeroed_archive_header.py`.

## Cost

An archive with other bytes than zeros after its end is refused. `pg_basebackup` writes none.
