# A copy admitted clients that its source rejects

Found by a review of the known issues, and reproduced on real processes, by a model. Fixed.

## How it showed

A source rejected a role after its import. The compute that replaced it, and every restore and mount, admitted that role. A database from `--initdb` of 0.3.0 trusted every local user.
The fallback for [uncertain rules](bug-import-stores-inactive-hba.md), `local all all peer`, admitted any Unix user to the role of the same name.

## Cause

`pg_hba.conf` is not in the WAL. Earlier fixes made the import find the right file, but the right file of the import's day is still outdated.

## Options

| Option | Objection |
|---|---|
| The follower stores each change of the rules | It needs a superuser's connection, and `wal append` and libraries have none |
| The move-in reads the rules in `--source-directory` | Restores and mounts stay open, Debian keeps the file elsewhere, and successors would need it too |
| `trust` with `unix_socket_permissions = 0700`, which needs no user's name | Another `config_file` or an abstract socket would admit everyone, and the permissions would outlast the confirmation |
| Admit only the server's Unix user until the operator supplies rules (chosen) | One more step for every copy that serves other users |

That user owns the files, so the rule grants nothing. It names only the role of the same name, because PostgreSQL 15 cannot map a user to all roles. The decision is made when the files are read, so it covers earlier imports and every branch.

## Databases from `--initdb`

They have no source, so their rules stay. An import now writes `initdb` or `source` into its marker file. Release 0.4.0 left that file empty, and withholding all of its rules would have locked the clients of its new databases out at the upgrade.
The log's mark of a source cannot decide, because a `read` token does not get it and a branch lacks it. So the stored backup decides: it has the marker of 0.4.0, no OID of a user object, timeline 1, only settings that `initdb` writes,
and a checkpoint within 10 minutes of `initdb`. A real source that 0.4.0 has imported in that state, without any role, table or setting of its own, keeps its rules too. That case remains.

## Tests

`test_copy_admits_only_its_owner_until_the_rules_are_confirmed` in `tests/compute/test_authentication_rules.py`, and `StoredConfigurationTest`.

## Cost

Running computes of earlier imports need `-c hba_file` at their next start. An existing mount keeps its files.
