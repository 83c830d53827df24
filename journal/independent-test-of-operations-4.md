# A fourth independent test of the operator's tools

A model that had written none of the system followed the manual on real processes of commit e480a3d9. It found five bugs, and no wrong page.

| Bug | Trigger |
|---|---|
| [Undone WAL returns](bugs/bug-recovered-branch-takes-undone-wal.md) | A branch replaces its parent; then `--from-archive` and `wal append` |
| [A move-in without its checks](bugs/bug-recovered-database-skips-move-in-checks.md) | The first compute of a followed database after `--from-archive` |
| [An undone rename](bugs/bug-abandoned-database-takes-name.md) | An older database takes the name of an abandoned one; then another recovery |
| [A duplicate name](bugs/bug-replaced-name-is-in-use.md) | A database already has another one's `NAME-lost-ID` |
| [A lease of an unreadable LSN](bugs/bug-lease-of-unreadable-lsn-succeeds.md) | The LSN is below the consistency point |
