# `metadata recover` of 0.2.0 erases an upgraded cluster's etcd, fails, and advises `--abandon`

**Found by** an independent test of the upgrade, by a model.

**Symptom.** The upgrade steps said that the commands of 0.2.0 keep working, and their exceptions omitted `metadata recover`. Against nodes of 0.2.1, that
command erases etcd, with `--force` also a healthy one, and then fails:

```
unsupported format: cannot recover database_id=1: etcd key of a backup: written by a later release: magic=PSDB version=4
supported_version=2; restore the objects under metadata/databases/1/, or give the database up with --abandon
```

The cluster stays down until the command of 0.2.1 completes the recovery. With the advised `--abandon`, the command of 0.2.0 succeeds, and the log servers
drop the intact log: a later recovery by 0.2.1 reports `log_copy_count` 0.

**Cause.** `begin_recovery` reads only the cluster's backup, which still has version 1, before it erases etcd. The databases' records, now of version 4,
are decoded afterwards. The [corrected advice](bug-recovery-gives-wrong-advice.md) is only in the new command.

**Fix.** Since 0.3.0 the cluster's backup has version 6, which the commands of all earlier releases refuse before their first write.

**Test.** `test_cluster_backup_has_a_version_that_the_erasing_releases_refuse` in `tests/faults/test_recovery_refusals.py`. The suite has no earlier program.
