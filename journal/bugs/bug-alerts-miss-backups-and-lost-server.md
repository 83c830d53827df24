# No alert covered failing backups, or a dead log server beside a lost one

Found by a reading of the alerts, by a model. Fixed.

**Symptom.** Backups of the metadata could fail for any time without an alert. With one log server marked as lost and another down, logs could not commit, and only a warning fired.

**Cause.** No rule selected `controller_backups_total`, and `PagestoreSeveralLogServersDown` counted only the state `down`.

**Fix.** `PagestoreBackupsFailing`, and one lost server counts as one of the two.

**Tests.** Two cases of `deploy/alerts_test.yml`.

**Cost.** The critical alert also fires for one dead server while a lost one has been replaced, but not yet removed.
