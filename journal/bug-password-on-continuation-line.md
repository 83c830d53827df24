# An import stores a logged password on a statement's continuation line

Found by an independent test of the import's fixes, by a model. Open; no fix was attempted.

## How it shows

The server log is in the data directory, `log_line_prefix` contains `#`, and a logged `ALTER SYSTEM SET primary_conninfo` has its
value on the second line. The restored log has the password. Without `#` in the prefix, the import removes it.

## Cause

`remove_primary_conninfo` in `src/postgres/state/backup_secrets.cc` takes `#` for the start of a comment, and sets
`is_in_statement` only if the setting's name precedes it.

## Options

The filter could recognize `SET` before the name. Ignoring `#` altogether could remove an indented setting or `pg_hba.conf` rule
that follows a comment with that name.

## Tests

`tests/oracle/test_multiline_secrets.py` is expected to fail.
