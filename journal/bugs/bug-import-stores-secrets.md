# An import stored passwords and the targets of symbolic links

Found by an independent test of the clients and their tokens, by a model. Fixed.

## How it showed

A `read` token restored the password of `primary_conninfo` from an included file named `replication.inc`, and the
cluster-admin token, to which a link in the backup pointed.

## Cause

Only `*.conf` files were filtered, and the import followed links with the operator's rights.

## Fix

Every file outside the relations and the transaction state loses the lines that set `primary_conninfo`. A server log quotes
the value after a reload, so lines that quote it with a password go too.

`check_inside_backup` resolves each file that is stored. Behind a link out of the backup, a relation or state file is
refused, and any other file is skipped with a warning. Refusing every link was simpler, but a copy of a data directory often
links its certificate or configuration. Only `pg_tblspc/OID` may lead elsewhere, and nothing is stored from `pg_wal`.

A review by a model found two mistakes in the first version. It dropped a rule of `pg_hba.conf` whose comment named the setting,
and it recognized a linked private key only by its extension, so that `ssl` stayed on without `privkey.pem`.
`test_removal_of_secrets_keeps_the_configuration_usable` covers both.

It also found a password file under another name, and a logged `ALTER SYSTEM` with the value on its second line. Password
files are now recognized by their first entry, and the filter covers the indented lines of a logged statement. Both remain
heuristics.

## Tests

`tests/oracle/test_import_input.py`: `test_import_stores_no_password_and_no_file_outside_the_backup` and
`test_import_refuses_data_behind_a_link_out_of_the_backup`.

## Cost

One path resolution for each file. Whoever can change the backup during the import can still swap a file after its check, and
a tablespace link can name any tablespace that the operator may read. Secrets in other settings, such as `archive_command`,
are stored.

A further independent test, by a model, found that keeping a line with an earlier `#` also kept a logged password if
`log_line_prefix` has that character. Such a line is now cut before the setting's name (`tests/oracle/test_secrets_after_hash_sign.py`).

A review by a model found that `ldapbindpasswd` was stored, and that any file with `pgpass` in its name was skipped, so that an included
`without_pgpass.conf` lost its settings. The values of `ldapbindpasswd` and `radiussecrets` now become `removed`. Dropping the rule instead would
let a later, weaker rule match. Only the three usual names count as a password file; a similar name needs an entry in the file
(`tests/oracle/test_other_backup_files.py`).

## Fix in 0.3.0

[An allowlist](../imported-configuration.md) replaces the filter. Test: `tests/oracle/test_imported_configuration.py`.
