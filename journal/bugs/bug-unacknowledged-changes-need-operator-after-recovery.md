# An unacknowledged creation or deletion needs an operator after the loss of etcd

**Found by** [an independent test of the recovery](../recovery-without-erasure.md#independent-test), by a model. Open.

**Symptom.** etcd is lost during `database create`, and `metadata recover` then refuses to recover any database without `--adopt` or `--abandon`.
If it is lost during `database delete`, the database returns without a log, and must be deleted again.
If one of its log servers was down during that deletion, the recovery can [mistake that server's old copy for the log](bug-unacknowledged-deletion-revives-stale-log.md).

**Cause.** Both commands change the log before the database's backup. A log without a backup looks like an acknowledged database whose backup is lost,
and a backup without a log like a database whose disks are lost.

**Attempts.** Adopting an empty log was reverted, because it was a guess. Storing the backup before the change of the log has not been built.

**Tests.** `tests/faults/test_recovery_during_creation.py` and `test_recovery_during_deletion.py` have the expected failures. An outage of the object store holds each command before its backup.
