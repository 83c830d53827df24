# A forced recovery erases the only metadata if a marker is missing

**Found by** an independent test of commit 88e0784, by a model. By the code, [its fix for older copies](bug-forced-recovery-refuses-older-copy.md) has caused it.

**Symptom.** etcd, the logs and all layers are intact. A database's backup is deleted together with `metadata/markers/`, or `metadata/` is rolled back within one controller term.
`metadata recover --force` erases etcd, and then fails with `cannot recover database_id=1`. Only `--abandon` remains.
The nodes advise this command. Creating the named markers instead makes every page readable. With the markers present, the command leaves etcd unchanged.

**Cause.** `is_current_store` takes a missing marker for an older copy of the whole store, and `check_etcd_is_redundant` then checks no backup.
A consistent older copy differs: it has no objects of a database without a backup, and it has the layers that its backups name.

**Fix.** The check also runs on a store that looks older, by a marker or by the cluster's backup. There it skips only a database that has neither a backup nor a shard's object.

**Test.** `tests/faults/test_forced_recovery_without_markers.py`.

**Cost.** An older copy is also refused if etcd has allowed the release of the log that it needs, although the log servers may still have it. A recovery into an empty etcd accepts that copy.

## Without the identity object

**Symptom.** The first fix still checked no backup if the store lacked etcd's identity object, or if etcd's record of the identity, the markers or the backup's name was unreadable.
A reading of the code found that, and the test below reproduced it.

**Cause.** Such a store counted as unrelated to etcd. But the command has compared the cluster's UUID by then, so the store is this cluster's.

**Fix.** It gets the check of an older copy. The class of unrelated stores is removed.

**Test.** `tests/faults/test_forced_recovery_without_identity.py`. `test_store_copy_before_recovery.py` shows that a copy from before a recovery, which lacks the object too, is accepted.

**Cost.** The cost above now applies to such a copy as well.
