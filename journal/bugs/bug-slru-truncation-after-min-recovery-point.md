# A standby's backup without WAL is refused after a late SLRU truncation

Found by an independent test, by a model. Open. Nothing wrong is served, and a new backup succeeds.

**Symptom.** A standby replays a truncation of `pg_commit_ts` while its backup is being copied. The validation is `refused` with `pg_commit_ts/0000 is missing`.
The test assembles that backup from the standby's files instead of pausing `pg_basebackup`, and does not run stock recovery on it.

**Cause.** The consistency point of a standby's backup is its `minRecoveryPoint`. The truncation does not advance that: it stayed at 0/800000, and the record was above 0/901DE0.
The validation reads at the consistency point, where no record explains the absent segment.

**Possible fix.** Keep such a database pending until the log has a truncation that covers the segment, and make that LSN the first readable one. The price is that
an incomplete backup of a standby stays pending instead of being refused.

**Test.** `test_slru_truncation_after_the_min_recovery_point_of_a_standby` in `tests/oracle/test_freeze_during_backup.py`.
