# An index build beyond the quota fails other sessions

**Found by** an independent test of the connectors, by a model.

**Symptom.** `CREATE INDEX CONCURRENTLY ... USING spgist` exceeds `--local-data-mib`, and its invalid index keeps dirty shared buffers. Until they are
written, reads and updates of other tables, `CHECKPOINT` and new connections fail with `No space left on device`. Local data stays above the quota
until `DROP INDEX`.

**Cause.** `DataDirectory::get_attributes` in `src/compute/files/data_directory.cc` refused I/O of that file to every process, also overwrites, which stock
PostgreSQL never sees fail on a full disk.

**Fix.** Only the process that has created the file is refused, and only once, because one error ends a build. That session can then write the remaining buffers too.
The index's pages count toward the quota until `DROP INDEX`, as they would fill a stock server's disk.

**Test.** `test_reads_succeed_after_a_concurrent_index_build_beyond_the_quota` in `tests/compute/test_cancelled_statements.py`. GIN, GiST and `REINDEX CONCURRENTLY` take the same path, and were not run.
