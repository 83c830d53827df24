# A replica of an earlier release's import deleted the source's WAL archive

Found by an independent test of upgrades, by a model. Fixed.

## How it showed

Release 0.2.1 had imported a server with `archive_cleanup_command`, which a primary ignores. After the upgrade, the first restartpoint of `compute --read-only` deleted 9 of the archive's 10 files.

## Cause

Only the import filtered shell commands, and earlier imports had stored them. The replica overrode `restore_command` alone.

## Fix

`detach_configuration`, which every restore, mount, compute and replica passes, comments out each shell command and each setting of the source's archive, recovery and standbys, in every included file.
A standby from a compute's base backup therefore lacks them too.

Applying the import's whole allowlist there was rejected. It would remove the text settings of extensions from databases that have run with them, and an earlier numeric value of such a setting would take effect.

## Tests

`src/postgres/state/restored_settings_test.cc` has the files of such an import.

## Cost

An earlier import with `ssl_passphrase_command` gets `ssl = off`, as a new one does. A `postgresql.auto.conf` that a compute of 0.3.0 has saved keeps the source's lines of that file,
because they cannot be told from those of `ALTER SYSTEM`. It also has `archive_mode = off`, and replicas do not get it.
