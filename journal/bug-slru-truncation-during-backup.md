# A valid backup was refused if VACUUM truncated an SLRU during it

**Found by** an independent test of these fixes, by a model.

**Symptom.** During a backup, a counter crossed a segment boundary of `pg_commit_ts` or `pg_multixact/members`, and `VACUUM FREEZE` of all databases removed
the old segment. Stock recovery succeeded. With its WAL, the import refused the backup. Without it, the import succeeded, and since
[the check at each restore](bug-slru-check-without-start-checkpoint.md) every restore failed with `corruption`.

**Cause.** The check required the pages that were in use at the backup's start.

**Fix.** It requires no segment that precedes the oldest IDs of the backup's `pg_control`, or of the restored LSN. `pg_control` lacks the oldest member
offset, so the import uses an upper bound, and the restore the exact value.

**Test.** `tests/oracle/test_freeze_during_backup.py`.

**Second fix.** The import still refused such a backup if no checkpoint lay between the truncation and the copy of `pg_control`. It now applies the truncation
records of the backup's WAL; `--source` reads them from the server if the check fails without them. Without WAL, an absent segment is left to the check at each
restore if a truncation is plausible: the backup has a manifest, the SLRU has a later segment, or it is `pg_commit_ts`. Deferring every absent segment would
accept a copy that has lost all of `pg_xact`.

**Cost.** Without WAL, the loss of such a segment is a warning at the import, and an error only at the restore. A valid backup with neither WAL nor a manifest is
still refused if the truncation has left `pg_xact` without any file.
`tests/oracle/test_ambiguous_backups.py` expects that refusal.
