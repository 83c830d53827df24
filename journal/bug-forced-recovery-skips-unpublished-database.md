# A forced recovery erases the only name of a database without layers

**Found by** an independent test of the [fix for a store without markers](bug-forced-recovery-skips-check-without-markers.md), by a model.

**Symptom.** etcd is intact. A database whose shards have not published yet loses its backup together with `metadata/markers/`.
`metadata recover --force` erases etcd, and recovers the database as `recovered-1`, with a warning. With the markers present, it leaves etcd unchanged.

**Cause.** `has_backup_or_shard_objects` takes the store for a copy that predates the database, although it has other objects under `databases/ID/`, such as the record's copy.

**Why it is open.** No fix was built. Each of the two earlier changes of this check caused a new bug. The data is recovered.

**Test.** `tests/faults/test_forced_recovery_of_unpublished_database.py`.
