# `CREATE TABLESPACE` takes read replicas down until the next checkpoint

**Found by** an independent test of the connectors, by a model.

**Symptom.** After `CREATE TABLESPACE ... LOCATION '/directory'` on a followed source, a replica fails with `could not create symbolic link`, and so
does each replacement. After `LOCATION ''` on a compute, a new replica fails with `PANIC: unexpected directory entry`.

**Cause.** `DataDirectory::create_node` in `src/compute/data_directory.cc` refuses the link that redo creates, and each replacement starts before that
record. `src/postgres/state/restored_settings.cc` sets `allow_in_place_tablespaces` only if a tablespace exists at the checkpoint.

**Fix.** A replica always has `allow_in_place_tablespaces`. `find_recovery_start` reads the WAL from the checkpoint to the end of the log anyway. For
each creation of a linked tablespace there, it computes the bytes that empty the location and correct the CRC, and `ReceivedWal` shows them only to
single-page reads before the replayed LSN has passed them. Recovery has passed them before a client can connect. A running replica still fails at that record, once: its
replacement replays it.

**Rejected.** To represent the link by a directory, as the report proposed. Redo first changes the mode of the location, and fails if the replica's
machine lacks it. The one failure of a running replica still does that if the path exists.

**Test.** `test_replica_replays_a_linked_tablespace` and `test_replica_replays_an_in_place_tablespace` in `tests/compute/test_replica_start.py`.

**Cost.** None.

## Independent test

A model that had not written the fix found that `pg_basebackup` of such a replica succeeded, and that the backup did not start.

| Start of the backup | Its recovery | Correction |
|---|---|---|
| Before the record | Replays the real record, and fails with `could not remove directory "pg_tblspc/16384"` | Until a restartpoint has passed the record, the data directory has the unreadable file `BACKUP_NEEDS_LATER_CHECKPOINT`, on which a backup fails at once |
| After it | `PANIC: unexpected directory entry`, because only the replica's command line had `allow_in_place_tablespaces` | The setting is also in `postgresql.auto.conf` |

A first attempt failed the read of that file instead of its opening. `pg_basebackup` then reports only a truncated stream, without the name.
The test is `test_backup_of_a_replica_after_a_linked_tablespace_is_refused_or_starts`.

Backups with `-X fetch` and `-X stream` had the log's bytes, also for records that cross a page. By the code, a single-page read gets the changed bytes
between the server's opening and its next report of the replayed LSN, which is requested every 20 ms. A client that connected at once did not get them in 12 starts.
