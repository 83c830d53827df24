# A restore's `min_wal_size` replaces the higher one of `config_file`

Found by an independent test of [the fix for the limit of origins](bug-config-file-lacks-origin-limit.md), by a model. **Open.**

**Symptom.** A source has WAL segments of 64 MB, and `min_wal_size = 2GB` in a `config_file` outside its data directory. A compute with that file has 320 MB, and so has its successor after `ALTER SYSTEM RESET min_wal_size`.
That is a regression: release 0.3.0 has 2 GB.

**Cause.** `format_overrides` compares the segment size with the default, because it does not read `config_file`. Its line is in `postgresql.auto.conf`, and `AutomaticSettings::make_initial_content` puts it back at each start.

**Fix.** None has been attempted.

**Test.** `test_compute_has_the_min_wal_size_of_its_config_file` in `tests/compute/test_overridden_settings.py`, of which one case is expected to fail.
