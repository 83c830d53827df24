# An import stores an allowlist

## Problem

A `read` token gets every stored page. The import stored each file of the backup, and a filter removed the secrets that it knew. Successive fixes
([the first](bugs/bug-import-stores-secrets.md), [continuation lines](bugs/bug-password-on-continuation-line.md), [damaged settings](bugs/bug-secret-filter-damages-configuration.md)) grew it to 200 lines of heuristics.
Keys in `archive_command`, in comments, in scripts and in the log line of a failed archive command were still stored.

## Options

| Option | Objection |
|---|---|
| More names in the filter | Logs, editors' copies, scripts and extensions' settings have no closed list |
| Store no configuration | Restores lose `shared_preload_libraries`, the memory settings and `pg_hba.conf` |
| Store everything, behind another scope | The log and the layers have the same bytes, and each restore would need that scope |
| An allowlist of files, settings and options (chosen) | Restores lack comments, server logs, certificates, and text settings of unknown extensions |

PostgreSQL 15 has a fixed set of settings. Those of type string or enum come from `postgres --describe-config` and the developer options, without the five shell commands and `primary_conninfo`.
Numbers and booleans are recognized by their form. An unknown extension's number is kept only with a unit or up to three characters, since a longer one can be a PIN.
A mistake in the list loses a setting, with a warning, and leaks nothing.

## Stored secrets

An upgrade does not remove them. Release 0.3.0 rejected filtering them in `restore`: `page get` and the raw log would still return them, and an operator could no longer see what to rotate.
Restores [now filter them](bugs/bug-earlier-imports-keep-secrets.md), and log the names to rotate.

## Independent test

By a model. A server with `ssl = on`, certificate rules, an `@` file, regular expressions in `pg_ident.conf`, preloaded libraries and locale settings was restored. Its rules were equal, and
`pg_settings` differed only in paths, `ssl` and `max_logical_replication_workers`. Of all core settings, only the commands and `primary_conninfo` are omitted. Four defects were fixed:

- An omitted assignment let an earlier one take effect: `app.row_filter = off`, overridden by `'strict'`, was `off` in the restore. Now each becomes a comment with the name.
- With `hba_file`, the restore used the inactive `pg_hba.conf` of `initdb`, with `trust`, and the active file was not stored. It is now stored as `pg_hba.conf`; if the backup lacks it, only local peers connect.
  A backup does not state its source's location, so an outside file that is also named `pg_hba.conf` is still taken for the inner one unless `data_directory` is set. That was [fixed later](bugs/bug-import-stores-inactive-hba.md).
- The restore lacked the parents of a relative `log_directory`, which the server does not create.
- The import reported neither `ssl = off` nor the omitted files of an included directory.

An omitted text setting of an unknown extension reverts to its default, which can be more permissive; only the warning and the comment show that. Mounts and computes were not tried.
