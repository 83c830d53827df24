# A compute can still lack the WAL size or the limit of origins that its data requires

Found by an independent test of [the fix for the limit of origins](bug-config-file-lacks-origin-limit.md), by a model. **Open.** Release 0.3.0 also fails in both cases. No data is lost.

**Symptom.** PostgreSQL does not start:

- With `config_file=/dev/null`, which the first compute's error suggests, if the source has segments of 64 MB or 11 replication origins, and an inactive `postgresql.conf` with sufficient values. It starts without that file.
- If the source has set the limit of origins to 10 by `ALTER SYSTEM`, a compute has used 11 with a higher option and run any `ALTER SYSTEM`, and its successor lacks the option. It starts without the compute's `ALTER SYSTEM`.

**Cause.** In the first case, `format_overrides` trusts `postgresql.conf`, which `config_file` replaces. In the second, `AutomaticSettings::make_initial_content` puts back an override only if the saved file has no value, however low that is.

**Fix.** None has been attempted.

**Tests.** The last two of `tests/compute/test_overridden_settings.py`. One case of each is expected to fail.
