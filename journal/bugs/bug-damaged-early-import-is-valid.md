# Some damaged imports of 0.2.1 or earlier count as valid

**Found by** an independent test of [the validation](../database-validation.md), by a model. **Partly fixed.**

| Damage | State |
|---|---|
| A plain backup without a manifest that lacks a tablespace, to which later WAL writes | Fixed for `restore`, a new overlay and `compute`. They had only the rows of that WAL |
| The same without such a write, or a missing database | PostgreSQL fails on access, so no answer is wrong. A refusal would also close the intact import of a source that lacks those files itself |
| An import that was killed before its first chunk, a copy that a repair has shortened, mixed histories | [No evidence exists](../database-validation.md#why-three-signs-of-020-stay-manual) in the cluster |
| Findings of audits that a rebuilt manifest of 0.2.0 has lost | Decidable by `audit` while the log is retained. An automatic audit has not been attempted |

## The missing tablespace

**Cause.** Redo creates a relation at its first record, in any tablespace. Only an import of 0.3.0 or later asks for the checks of the catalogs in such a backup.

**Fix.** The three commands refuse a stored fork in a tablespace that has a committed row in `pg_tablespace`, but that neither the backup nor a record has created (`src/cli/partial_tablespaces.cc`).
No intact import has one, since its source cannot write to a missing directory. The row matters because a dropped tablespace can keep orphaned forks.

| Option | Why not |
|---|---|
| Run the catalog checks in every validation | The documented upgrade passes through 0.3.0, which has already stored `valid` |
| A second validation | It could make a readable database unreadable, which routes do not allow, and would fail the reads of a running compute |
| The rows of `pg_class`, which each start reads anyway | The catalog of a database whose drop was interrupted can name a dropped tablespace |

**Cost.** No read, unless a fork is in an unknown tablespace. The refusal covers the whole database, also if a compute of 0.3.0 has committed to it; `export` still works,
and so do the three commands at an LSN at which the tablespace has no relation. `page get`, the libraries and an existing overlay still get the pages that the WAL alone produces.

## Tests

`tests/compute/test_partial_tablespace.py` hides the link from `pg_basebackup`, which gives the same stored state.
In one run with imports by release 0.1.0, the restore had 193 of 2,001 rows before the fix and was refused after it, and an intact backup gave all rows.
`tests/compatibility/test_import_without_first_chunk.py` is expected to fail, and covers only the killed import.
