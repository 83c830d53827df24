# A forced recovery erases etcd although a backup predates the log's release

**Found by** an independent test of the gap that [the earlier fix](bug-forced-recovery-erases-only-metadata.md) names, by a model.

**Symptom.** etcd is intact, and a database's backup is one from before its first publication. `metadata recover --force` erases etcd,
and then fails with `the log is released up to first_index=37`. Without the newer backup only `--abandon` remains.

**Cause.** `check_backup_is_usable` has no reports of log servers, and this backup names no layer that could be missing.

**Fix.** etcd does not record the release, but it has both of its bounds: the retention LSN and the lowest published index. The controller stores a backup before
each release. So the check refuses a backup with a pointer below both bounds, and leaves etcd unchanged.
A listing of the archive was rejected as evidence: it is empty both before the first upload and after a complete release.

**Test.** `tests/faults/test_forced_recovery_gaps.py`.

**Cost.** A backup is also refused if the release is allowed but has not happened yet. A scrub after a restart of the controllers replaces it.
