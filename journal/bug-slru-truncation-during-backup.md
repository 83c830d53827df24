# A valid backup was refused if VACUUM truncated an SLRU during it

**Found by** an independent test of these fixes, by a model.

**Symptom.** During a backup, a counter crossed a segment boundary of `pg_commit_ts` or `pg_multixact/members`, and `VACUUM FREEZE` of all databases removed
the old segment. Stock recovery succeeded. With its WAL, the import refused the backup. Without it, the import succeeded, and since
[the check at each restore](bug-slru-check-without-start-checkpoint.md) every restore failed with `corruption`.

**Cause.** The check required the pages that were in use at the backup's start.

**Fix.** It requires no segment that precedes the oldest IDs of the backup's `pg_control`, or of the restored LSN. `pg_control` lacks the oldest member
offset, so the import uses an upper bound, and the restore the exact value.

**Test.** `tests/oracle/test_freeze_during_backup.py`.

**Cost.** None.

**Still open.** The import refuses such a backup if no checkpoint lies between the truncation and the copy of `pg_control`. The next
backup is accepted. `test_slru_truncation_without_later_checkpoint` is expected to fail: stock recovery accepts its backup with WAL, and the import
reports `pg_commit_ts/0000` as missing.
