# With `config_file`, a compute drops the settings that the WAL records

Found by an independent test of the connectors, by a model. Open.

**Symptom.** A Debian server is moved in, and every compute and replica gets `-c config_file`. After `ALTER SYSTEM SET max_connections = 150` and a restart of the primary, a replica's
start fails with `insufficient parameter settings`. A successor of a compute with `-c track_commit_timestamp=on` runs without it, which erases all commit timestamps.
With 11 replication origins and 12 slots, no successor starts, although the file has `max_replication_slots = 50`.

**Cause.** `write_restored_settings` puts the logged values into the `postgresql.conf` that it generates, and therefore omits them from `postgresql.auto.conf`. `config_file` replaces the former.
`AutomaticSettings::make_initial_content` also assumes that `postgresql.conf` or the default has the logged value.
`format_overrides` compares the number of origins with the generated file, and its `max_replication_slots = 11` in `postgresql.auto.conf` overrides the operator's value.

**Tests.** The last three in `tests/compute/test_external_configuration.py` are expected to fail.
