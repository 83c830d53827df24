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
restore if the SLRU has a later segment.

The first version of this fix also deferred the check for any backup with a manifest, and for `pg_commit_ts`. A rerun of an earlier bug's script showed that the import
then accepted the backup of a server that had really lost its only segment, which release 0.2.0 refuses. That loss is far more likely than such a truncation, and
a refusal at the restore comes too late for a new backup.

**Cost.** Without WAL, the loss of a segment before a later one is a warning at the import, and an error only at the restore. A valid backup without WAL is
still refused if the truncation has left an SLRU without a later file; with its WAL it is accepted. `tests/oracle/test_ambiguous_backups.py` and one case
of `test_slru_truncation_without_later_checkpoint` are expected to fail.

**Fix in 0.3.0.** The import accepts every such backup. [The validation](../database-validation.md) decides with its WAL, and the tests pass.
