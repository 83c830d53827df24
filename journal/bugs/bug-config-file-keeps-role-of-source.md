# With the source's `config_file`, a replica deletes the source's WAL archive

Found by an independent test of the connectors, by a model. Fixed.

**Symptom.** A Debian server is moved in as the manual says, so every compute and replica gets its `postgresql.conf` through `-c config_file`.

| Setting of the source | Effect |
|---|---|
| `archive_cleanup_command`, which a primary ignores | A replica's first restartpoint deletes the source's archive |
| A past `recovery_target_time` | A replica pauses at its first commit, and serves stale rows |
| `synchronous_standby_names` | It applies again after `ALTER SYSTEM RESET ALL` and a restart, so commits wait for the source's standby |

The same file in the data directory has none of these effects.

**Cause.** [The earlier fix](bug-replica-deletes-source-archive.md) comments such lines out in the imported files, and `config_file` is none of those.
`postgresql.auto.conf` overrides only `archive_mode` and `synchronous_standby_names`, and `RESET ALL` removes both.

**Fix.** A replica's command line clears the recovery targets, the delay and the two shell commands of a recovery, before the user's options. In `postgresql.auto.conf`, an empty target would conflict
with one among those options. Each start of a primary puts back the restore's overrides that the saved `postgresql.auto.conf` lacks. With `config_file`, they include `synchronized_standby_slots`.

A generated `config_file` that includes the user's would also cover a reload after `RESET ALL`, which applies the file's `synchronous_standby_names` until the next start, as on a stock server.
It was rejected, because base backups of the compute would then include a file outside their directory. A replica still takes `promote_trigger_file` and `sync_replication_slots` from the file. In an independent test, the trigger file ended the replica's server, which was replaced, and the latter did not stop its replay.

**Cost.** These settings no longer work in a user's own `config_file`, and need an option.

**Tests.** The first three in `tests/compute/test_external_configuration.py`.
