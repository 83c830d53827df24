# A restore keeps `ssl = on` if the backup lacks `postgresql.auto.conf`

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it shows

The source has `ssl = on`, `server.key` in its data directory, and no `postgresql.auto.conf`. The import skips the key, and the restored server exits with
`could not access private key file`.

## Cause

`add_other_file` appends `ssl = off` only to an existing `postgresql.auto.conf`.

## Fix

An import that skips a private key stores that file even if the backup lacks it.

## Test

`tests/oracle/test_ssl_without_automatic_configuration.py`.

## Cost

None. A restore of an earlier import needs `ssl = off` or the key.
