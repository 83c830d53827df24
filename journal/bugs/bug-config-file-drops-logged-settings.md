# With `config_file`, a compute drops the settings that the WAL records

Found by an independent test of the connectors, by a model. Fixed.

**Symptom.** A Debian server is moved in, and every compute and replica gets `-c config_file`. After `ALTER SYSTEM SET max_connections = 150` and a restart of the primary, a replica's
start fails with `insufficient parameter settings`. A successor of a compute with `-c track_commit_timestamp=on` runs without it, which erases all commit timestamps.
With 11 replication origins and 12 slots, no successor starts, although the file has `max_replication_slots = 50`.

**Cause.** `write_restored_settings` puts the logged values into the `postgresql.conf` that it generates, and therefore omits them from `postgresql.auto.conf`. `config_file` replaces the former.
`AutomaticSettings::make_initial_content` also assumes that `postgresql.conf` or the default has the logged value.
`format_overrides` compares the number of origins with the generated file, and its `max_replication_slots = 11` in `postgresql.auto.conf` overrides the operator's value.

**Fix.** If the options name `config_file`, `postgresql.auto.conf` gets each logged value that is not the default. A raised limit of origins has 1,024 spare ones, as on a replica.

Writing all logged values was rejected: the first compute of a database from `--initdb` would ignore its file's `max_connections`. Omitting the limit of origins was too, because `config_file=/dev/null` needs it.
So a file's value still applies while the logged one is the default, and a replica whose file has a lower limit than that fails with PostgreSQL's error.

**Cost.** Once such a setting is not the default, an edit of the file no longer changes it; `ALTER SYSTEM` or an option does. With over 10 origins, the raised limit also replaces a sufficient value of the file.

**Tests.** The last three in `tests/compute/test_external_configuration.py`.
