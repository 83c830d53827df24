# With the source's `config_file`, a replica deletes the source's WAL archive

Found by an independent test of the connectors, by a model. Open.

**Symptom.** A Debian server is moved in as the manual says, so every compute and replica gets its `postgresql.conf` through `-c config_file`.

| Setting of the source | Effect |
|---|---|
| `archive_cleanup_command`, which a primary ignores | A replica's first restartpoint deletes the source's archive |
| A past `recovery_target_time` | A replica pauses at its first commit, and serves stale rows |
| `synchronous_standby_names` | It applies again after `ALTER SYSTEM RESET ALL` and a restart, so commits wait for the source's standby |

The same file in the data directory has none of these effects.

**Cause.** [The earlier fix](bug-replica-deletes-source-archive.md) comments such lines out in the imported files, and `config_file` is none of those.
`postgresql.auto.conf` overrides only `archive_mode` and `synchronous_standby_names`, and `RESET ALL` removes both.

**Tests.** The first three in `tests/compute/test_external_configuration.py` are expected to fail.
