# A tar backup without WAL could still lack its in-place tablespace

**Found by** an independent test of these fixes, by a model.

**Symptom.** During `pg_basebackup --format=tar --wal-method=none` with `wal_log_hints`, a query set a hint bit in `pg_tablespace`, and a checkpoint
wrote the page. The import and the restore succeeded, and the restored server reported a missing file for a table in the tablespace.

**Cause.** [The check](bug-tar-backup-lacks-in-place-tablespace.md) skips a catalog page that has changed since the backup's start, because a tablespace
that is created during a valid backup has a row and no directory too.

**Options** that were rejected at first:

| Option | Objection |
|---|---|
| Compare the row's `xmin` with the start checkpoint | That checkpoint is only in the WAL. The checkpoint that wrote the page has replaced it in `pg_control` |
| Refuse every such row | Refuses valid backups |
| Look for the tablespace in an unchanged page of `pg_class` | A hint bit defeats that in the same way |
| Check at each restore | Decides rightly, but too late for a new backup |

**Fix.** No check at the import can decide this, so the import warns and stores its suspicion: the state file of each such tablespace, which is normally
empty, gets a content. The redo of a creation replaces that file and the redo of a drop removes it, so the servers need no change. A file that still has its
content means a loss. `restore` and `mount` then fail, and so does the `wal append` that passes the backup's end.

Two siblings have the same fix:

- The import sees no row at all if `VACUUM FULL` rewrites the catalog during the backup. So for every backup with a `tablespace_map`, `restore` and `mount`
  also compare the consistent catalog with the stored tablespaces. That check alone would not do: it must excuse a row with an uncommitted deletion, because
  `DROP TABLESPACE` removes the directory before its commit, and a failed drop leaves such a row too.
- A valid backup was refused if the drop followed its first checkpoint's redo LSN, and the catalog page was still unwritten. On a standby that period lasts
  minutes. Without WAL, the import now refuses only a primary's backup whose first checkpoint spans too little WAL for a drop.

A refusal by the log would reach every writer, but needs a new journal version and would stop the source's synchronous commits.

**Tests.** `tests/oracle/test_tablespace_check_skipped.py`. Its first version expected the import itself to refuse, which contradicts the case of a created
tablespace. A case that dropped the tablespace during a paused backup hung: the drop waits for the blocked WAL sender.

**Cost.** The refusal can come after the import, more often than before for a busy primary or a standby, and withholds the other tables from `restore`;
`export` writes their files, and [then fails](bug-export-omits-missing-tablespace.md). `wal follow` and the libraries report nothing. The first `wal append` waits up to 5 s for a shard, and skips the check after
that or without the scope `read`. A drop that lies wholly between the first checkpoint's record and the server's listing of tablespaces still causes a refusal.
Earlier imports are not checked.

**Open.** `tests/oracle/test_ambiguous_backups.py` expects that refusal. It copies the files itself, since `pg_basebackup` cannot be paused there. Deferring this case too would
end every refusal at an import without WAL, and expose each such backup to [absent pages](bug-export-omits-missing-tablespace.md). A new backup succeeds.

A backup through `pg_backup_start` without WAL is also refused if a linked tablespace was dropped between the copy of the link and that of its location
(`tests/oracle/test_dropped_link_without_wal.py`; found by an independent test of these fixes, by a model). Without the WAL, that link cannot be told from one to
[an empty mount point](bug-empty-tablespace-directory.md). The import succeeds once the backup's WAL is in its `pg_wal`.

**Fix in 0.3.0.** The import accepts every such backup. [The validation](../database-validation.md) decides with its WAL, and the tests pass.
