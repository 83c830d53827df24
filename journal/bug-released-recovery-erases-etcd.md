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

**Open.** The upgrade steps now require the new program for `metadata recover`, which is no fix. A new version of the cluster's backup might make
the released command refuse before it erases etcd. That was not tried.

**Test.** None in the suite, which has no program of 0.2.0. To reproduce it, load a database into a local cluster of 0.2.1, and run that program's
`metadata recover --force` with the cluster's `--etcd` and `--object-store`. Restart the nodes at `etcd is ready`. The present command passes.
