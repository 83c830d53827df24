# `ALTER SYSTEM RESET ssl` left TLS off on a restore with a usable certificate

Found by an independent test of [the fix for `RESET ALL`](bug-reset-all-enables-ssl.md), by a model. It was a regression of that fix, and was never released. Fixed.

**Symptom.** The source has `ssl = on` with files outside its data directory, and `ALTER SYSTEM SET ssl = off`. After `ALTER SYSTEM RESET ssl`, its restore still had `ssl = off`. That of release 0.3.0 has `on`.

**Cause.** A restore repeated any `ssl = off` of `postgresql.auto.conf` in `postgresql.conf`, also the source's own.

**Fix.** The import writes its override to both files, if any line enables `ssl` and a file for it is omitted. Imports of earlier releases pass through the same code when they are read, and a comment identifies their override.

**Test.** `test_reset_enables_ssl_unless_the_import_has_omitted_its_files` in `tests/compute/test_imported_settings.py`.

**Limit.** An earlier import has no override if the source's last value was `off`. If it names a certificate in the data directory by an absolute path, the start after `RESET ssl` fails, as with that release.
