# An index build beyond the quota fails other sessions

**Found by** an independent test of the connectors, by a model.

**Symptom.** `CREATE INDEX CONCURRENTLY ... USING spgist` exceeds `--local-data-mib`, and its invalid index keeps dirty shared buffers. Until they are
written, reads and updates of other tables, `CHECKPOINT` and new connections fail with `No space left on device`. Local data stays above the quota
until `DROP INDEX`.

**Cause.** `DataDirectory::get_attributes` in `src/compute/data_directory.cc` refuses I/O of that file to every process, also overwrites, which stock
PostgreSQL never sees fail on a full disk.

**Proposed fix.** Refuse only the process that has extended the file, or cancel that backend.

**Siblings.** Not run: GIN and GiST, `REINDEX CONCURRENTLY`, and other sessions during a plain build.

**Test.** `test_reads_succeed_after_a_concurrent_index_build_beyond_the_quota` in `tests/compute/test_cancelled_statements.py` is expected to fail.
Versions with one `CHECKPOINT`, or with a transaction for each read, often passed. The likely reason is that each open refreshes the attributes, whose
periodic invalidation causes the refusal.

**Open.** No fix has been attempted.
