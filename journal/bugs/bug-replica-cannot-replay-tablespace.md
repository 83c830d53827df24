# `CREATE TABLESPACE` takes read replicas down until the next checkpoint

**Found by** an independent test of the connectors, by a model.

**Symptom.** After `CREATE TABLESPACE ... LOCATION '/directory'` on a followed source, a replica fails with `could not create symbolic link`, and so
does each replacement. After `LOCATION ''` on a compute, a new replica fails with `PANIC: unexpected directory entry`.

**Cause.** `DataDirectory::create_node` in `src/compute/data_directory.cc` refuses the link that redo creates, and each replacement starts before that
record. `src/postgres/state/restored_settings.cc` sets `allow_in_place_tablespaces` only if a tablespace exists at the checkpoint.

**Fix.** A replica always has `allow_in_place_tablespaces`. `find_recovery_start` reads the WAL from the checkpoint to the end of the log anyway. For
each creation of a linked tablespace there, it computes the bytes that empty the location and correct the CRC, and `ReceivedWal` shows them only to
single-page reads before the replayed LSN has passed them. No client can connect until then. A running replica still fails at that record, once: its
replacement replays it.

**Rejected.** To represent the link by a directory, as the report proposed. Redo first changes the mode of the location, and fails if the replica's
machine lacks it. The one failure of a running replica still does that if the path exists.

**Test.** `test_replica_replays_a_linked_tablespace` and `test_replica_replays_an_in_place_tablespace` in `tests/compute/test_replica_start.py`.

**Cost.** None.
