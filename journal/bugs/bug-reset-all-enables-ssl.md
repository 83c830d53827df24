# After `ALTER SYSTEM RESET ALL`, a compute needs the source's certificate

Found by an independent test of the connectors, by a model. Fixed.

**Symptom.** The source has `ssl = on`, and `server.crt` in its data directory. After `ALTER SYSTEM RESET ALL` on its compute, each start fails with `could not load server certificate file`, unless it has `-c ssl=off`.

**Cause.** The import appends `ssl = off` only to `postgresql.auto.conf`. [The overrides that a restore repeats in `postgresql.conf`](bug-reset-all-restores-source-archive.md) have that line only for
`ssl_passphrase_command`. By the code, restores and mounts fail likewise.

**Fix.** The override is in `postgresql.conf` too. A first version [also repeated the source's own `ssl = off`](bug-reset-keeps-ssl-off.md).

**Test.** `test_ssl_stays_off_without_its_certificate` in `tests/compute/test_imported_settings.py`.
