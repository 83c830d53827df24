# An import skipped a tablespace that the manifest omitted

Found by an independent test of [the fix for a tablespace that is created during a backup](bug-valid-backups-and-archives-refused.md), by a model. It was a regression of that fix, and was never released. Fixed.

**Symptom.** The manifest of a plain backup was rewritten without the files of a linked tablespace, as a tool that follows no links would write it. The import and its validation succeeded,
and the restore failed a query with `could not open file`. No real tool is known to write such a manifest.

**Cause.** The import assumed that the WAL creates each linked tablespace of which the manifest lists no file. It stored that tablespace as present, and requested no check.

**Fix.** If such a tablespace has files or [cannot be listed](bug-dangling-tablespace-link-is-refused.md), the import stores it as absent, and the validation fails unless the WAL creates or drops it. An empty one is imported like any other.

**Test.** `test_earlier_tablespace_that_the_manifest_omits_must_be_empty` in `tests/oracle/test_tablespace_created_during_backup.py`.

**Cost.** The import is refused if the source's live directory gets its first file while the backup is being verified; repeat it.
