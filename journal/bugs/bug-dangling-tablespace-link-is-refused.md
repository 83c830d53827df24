# A backup that spans `CREATE TABLESPACE` was refused on another machine

Found by an independent test of [the fix for an unlisted tablespace](bug-unlisted-tablespace-is-skipped.md), by a model. It was a regression of that fix, and was never released. Fixed.

**Symptom.** Such a plain backup has a link to the source's live directory. If that link dangled, the import failed with `pg_tblspc/16393 is present on disk but not in backup_manifest`, on PostgreSQL 15 and 18.

**Cause.** The import skipped a link only if it found a file behind it, and took a missing or unreadable directory for an empty one.

**Fix.** It follows the link only if it can list the directory, and finds no file. Otherwise the validation requires the WAL to create or drop the tablespace.

**Test.** `test_import_ignores_the_live_directory_of_a_new_tablespace` with `has_dangling_link`, in `tests/oracle/test_tablespace_created_during_backup.py`. No test has an unreadable directory.
