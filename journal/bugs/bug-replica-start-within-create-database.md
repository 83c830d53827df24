# No read replica starts at a checkpoint within `CREATE DATABASE`

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** The last checkpoint's redo LSN lies between `Database/CREATE_WAL_LOG` and `RelMap/UPDATE`. The start fails with `could not open file
"base/16397/pg_filenode.map"`.

**Cause.** `src/postgres/state/restored_directory.cc` creates a database's directory only with its relation map or a relation. At that LSN it has
neither.

**Fix.** A replica gets a directory with `PG_VERSION` for each database whose relation map the WAL after its redo LSN writes
(`complete_standby_files` in `src/compute/standby_files.cc`). Redo tolerates an existing one. If that record follows only after the replica's start,
the server is replaced once.

**Rejected.** To keep `CREATE_WAL_LOG` in the state: a change of format, which would not help logs that are already stored.

**Test.** `test_replica_starts_at_a_checkpoint_within_create_database` in `tests/compute/test_replica_start.py`.

**Cost.** None.
