# A clean stop keeps the free pages of indexes

**Problem.** No WAL record describes an index's free space map, so each start of a compute forgot it. A GIN index whose pending list was filled and merged between restarts grew by that list each time. A database that stops when it is idle restarts often.

| Option | Result |
|---|---|
| Append every written map | Not built. Nearly every session writes a table's map, which redo approximates anyway, and that of 8 TB has 2 GB |
| Select indexes by the first page of the relation | Not built. Every stop would read from the shards |
| **Select maps by their content** | An index stores only 0 and 255. The check is local, and ends at the first other value. It misses BRIN, and includes a table that has only full and empty pages, which is harmless |

The images are ordinary records, so stock recovery gets the same maps. A map is skipped if the store's relation is shorter than the local one, since it could then name a page beyond the end.
Every access method checks a page again before it uses it, so an outdated map is safe, as after a crash. **Wrong guess:** that a map without free pages therefore needs no image. [It needs one if the store's version has any](bugs/bug-saved-index-map-stays-outdated.md).

**Left: a start still costs more for a larger schema.** It reads `pg_class` and the first page of every sequence, to find [pages that need a repair](../src/postgres/page-repairs.md#cost).
Skipping that needs either a stored fact that the previous server has left nothing to repair, or a repair at a relation's first use, when the server already owns the end of the log. Neither is built.
