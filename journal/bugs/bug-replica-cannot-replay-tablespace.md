# `CREATE TABLESPACE` takes read replicas down until the next checkpoint

**Found by** an independent test of the connectors, by a model.

**Symptom.** After `CREATE TABLESPACE ... LOCATION '/directory'` on a followed source, a replica fails with `could not create symbolic link`, and so
does each replacement. After `LOCATION ''` on a compute, a new replica fails with `PANIC: unexpected directory entry`.

**Cause.** `DataDirectory::create_node` in `src/compute/data_directory.cc` refuses the link that redo creates, and each replacement starts before that
record. `src/postgres/state/restored_settings.cc` sets `allow_in_place_tablespaces` only if a tablespace exists at the checkpoint.

**Proposed fix.** Always set `allow_in_place_tablespaces` on a replica, and represent the link by a directory.

**Siblings.** By PostgreSQL's code, redo also changes the mode of the source's location and creates a directory there, if the replica's machine has
that path.

**Test.** `test_replica_replays_a_linked_tablespace` in `tests/compute/test_replica_start.py` is expected to fail.
`test_replica_replays_an_in_place_tablespace` has the second case.

**Open.** No fix has been attempted.
