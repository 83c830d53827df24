# No read replica starts at a checkpoint within `CREATE DATABASE`

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** The last checkpoint's redo LSN lies between `Database/CREATE_WAL_LOG` and `RelMap/UPDATE`. The start fails with `could not open file
"base/16397/pg_filenode.map"`.

**Cause.** `src/postgres/state/restored_directory.cc` creates a database's directory only with its relation map or a relation. At that LSN it has
neither.

**Proposed fix.** Keep `CREATE_WAL_LOG` in the state, and restore the directory with its `PG_VERSION`.

**Siblings.** [A checkpoint within the creation of a multixact](bug-replica-lacks-multixact-page.md). `STRATEGY FILE_COPY` is not affected.

**Test.** `test_replica_starts_at_a_checkpoint_within_create_database` in `tests/compute/test_replica_start.py` is expected to fail.

**Open.** No fix has been attempted.
