# A forced recovery erases the only name of a database without layers

**Found by** an independent test of the [fix for a store without markers](bug-forced-recovery-skips-check-without-markers.md), by a model.

**Symptom.** etcd is intact. A database whose shards have not published yet loses its backup together with `metadata/markers/`.
`metadata recover --force` erases etcd, and recovers the database as `recovered-1`, with a warning. With the markers present, it leaves etcd unchanged.

**Cause.** The check took a store without a backup or a shard's object for a copy that predates the database, although it had other objects under `databases/ID/`, such as the record's copy.

**Fix.** `has_database_objects` counts every object under `databases/ID/`, so also the record's copy and the log's archive.

**Cost.** A copy that was made file by file while the database was created can have such an object and no backup. It is refused too; a recovery into an empty etcd accepts it.

**What remained.** If the store has no object of the database at all, it equals a copy from before the creation, which [must be accepted](bug-forced-recovery-refuses-older-copy.md).
The content was recovered, and the name was lost.

**Final fix.** [The recovery erases nothing](../recovery-without-erasure.md) since 0.3.0, and the classification is deleted. A database without a backup needs `--adopt ID=NAME`.

**Test.** `tests/faults/test_forced_recovery_of_unpublished_database.py`.
