# An inactive `postgresql.conf` turns off the TLS of a compute with `config_file`

Found by an independent test of the fixes for [`RESET ssl`](bug-reset-keeps-ssl-off.md) and [an inactive file](bug-import-stores-inactive-configuration.md), by a model. Fixed.

**Symptom.** The source's `config_file` has `ssl = on` and a certificate outside the data directory. Its inactive `postgresql.conf` has `ssl = on`, and later `ssl = off`.
A compute with the same `config_file` has `ssl = off`, and the import logs no `ssl_disabled`. That is a regression: release 0.3.0 has `on`.
Without the later line, both releases log that warning and have `off`. With only the later line, both have `on`.

**Cause.** Any line that enables `ssl` without an imported certificate makes `disable_ssl` in `src/postgres/state/imported_configuration.cc` append `ssl = off` to `postgresql.auto.conf`, which takes precedence over `config_file`.

**Fix.** `postgresql.auto.conf` gets the line only if the last value is not `off`, as in release 0.3.0, and then always with the warning. `ALTER SYSTEM RESET ssl` ends it.

**Test.** `test_compute_has_the_ssl_of_its_config_file` in `tests/compute/test_overridden_settings.py`.
