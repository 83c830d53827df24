# With `config_file`, a successor lacks the raised limit of replication origins after `ALTER SYSTEM`

Found by an independent test of [the fix for logged settings](bug-config-file-drops-logged-settings.md), by a model. Fixed.

**Symptom.** A compute has `config_file`, and an option that raises the limit of origins. It uses 11 origins, and runs any `ALTER SYSTEM`. A successor without that option panics with `could not find free replication state`,
on PostgreSQL 15 to 18. It starts without `config_file`, or without the `ALTER SYSTEM`. No data is lost; pass the option again, or set the limit in the file.

**Cause.** The restore raises the limit in both configuration files. `config_file` replaces one, and the saved `postgresql.auto.conf` the other. `AutomaticSettings::make_initial_content` puts back only the overrides of a source's role, and the logged settings.

**Siblings.** By the code, `min_wal_size`, `max_wal_size` and `allow_in_place_tablespaces` after `RESET ALL`.

**Fix.** Each start puts back all lines after the restore's heading, which tells them from the source's own values of `ALTER SYSTEM`. `ssl` is exempt, so that a `RESET` can enable the certificate of a `config_file`.

**Test.** `tests/compute/test_required_settings.py`.
