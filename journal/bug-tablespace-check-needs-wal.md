# A tar backup without WAL can still lack its in-place tablespace

**Found by** an independent test of these fixes, by a model.

**Symptom.** Open. During `pg_basebackup --format=tar --wal-method=none` with `wal_log_hints`, a query set a hint bit in `pg_tablespace`, and a checkpoint
wrote the page. The import and the restore succeeded, and the restored server reported a missing file for a table in the tablespace.

**Cause.** [The check](bug-tar-backup-lacks-in-place-tablespace.md) skips a catalog page that has changed since the backup's start, because a tablespace
that is created during a valid backup has a row and no directory too.

**Options,** none of them built:

| Option | Objection |
|---|---|
| Compare the row's `xmin` with the start checkpoint | That checkpoint is only in the WAL. The checkpoint that wrote the page has replaced it in `pg_control` |
| Refuse every such row | Refuses valid backups |
| Look for the tablespace in an unchanged page of `pg_class` | A hint bit defeats that in the same way |
| Check at each restore | Decides rightly, but too late for a new backup |

**Avoidance.** Take the backup with its WAL or in plain format.

**Test.** `tests/oracle/test_tablespace_check_skipped.py`, expected to fail.
