# An import stores an allowlist

## Problem

A `read` token gets every stored page. The import stored each file of the backup, and a filter removed the secrets that it knew. Successive fixes
([the first](bug-import-stores-secrets.md), [continuation lines](bug-password-on-continuation-line.md), [damaged settings](bug-secret-filter-damages-configuration.md)) grew it to 200 lines of heuristics.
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

An upgrade does not remove them. Filtering them in `restore` was rejected: `page get` and the raw log would still return them, and an operator could no longer see what to rotate.
