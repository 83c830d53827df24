# The filter of secrets damaged valid configuration, and missed some passwords

**Found by** an independent test of these fixes, by a model.

| Input | Symptom | Cause | Fix |
|---|---|---|---|
| `ldapbindpasswd=x,ldaptls=1` | The restored rule lost its further options | Only white space ended a value | An unquoted `,` or `#` ends it too, except in a rule that a log quotes, where the quotes are unreliable |
| `ldapbindpasswd="x"# comment` | The restored server did not start | The same | The same |
| `# NOTE:  use ALTER SYSTEM for primary_conninfo` | The indented settings after it were removed | `NOTE:  ` passed for a translated log severity | After a `#`, only `LOG` and `STATEMENT` count, unless the line starts with a digit |
| `.pgpassword`, `pgpass.env` | Stored | [The narrower rule](bug-import-stores-secrets.md) required an entry with five fields | Any `.pgpass*` is skipped, and so is a similar name with `PGPASSWORD=` or a single word |
| A line break within the value of a logged `ALTER SYSTEM` | The CSV log kept the password | That format does not indent further lines | The filter follows the open literal |

All but the last were regressions of the wider filter, which remains a heuristic.

**Test.** `tests/oracle/test_imported_configuration.py`.

**Cost.** None.
