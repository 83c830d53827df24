# A compute's WAL archive had a gap after every restart

**Found by** an independent test of the compute, by a model.

**Symptom.** With `archive_mode=on`, the archive lacked a segment after a clean restart, and `pg_stat_archiver` reported no failure. Recovery from it promoted with 100 of 200 rows.

**Cause.** A successor's `pg_wal` starts at its own first segment, and `archive_status` is not saved.

**Fix.** `ALTER SYSTEM` cannot turn `archive_mode` on, and a start fails if PostgreSQL reports that it is on, or `always` for a replica. Both name `wal serve`.
The start asks `postgres -C`, so the check covers options, saved settings and a `config_file`, and precedes the fencing of a running writer.

| Option | Why not |
|---|---|
| A fixed `archive_mode=off` | An existing archive would silently stop growing |
| Save the last archived segment, and list the later ones as ready | It needs retention for a failing archiver, and the predecessor can have archived [the start of a record](bug-direct-stream-contradicts-log.md) with other bytes than the log's |

**Test.** `test_archive_mode_is_refused` in `tests/compute/test_wal_copies.py`.

**Cost.** Each start runs one more short process. A compute whose saved settings have `archive_mode=on` needs `-c archive_mode=off` for one start.
