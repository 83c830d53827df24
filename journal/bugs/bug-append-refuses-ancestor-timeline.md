# A repeated `wal append` fails after the log has passed a promotion

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** `wal append` of a backup's `pg_wal` succeeds, and the log later follows a promotion. The same command should then do nothing. It exits
with status 1 and `invalid WAL: DIR has no segment on the history of timeline 2`, although all its segments are on that history. The log is unchanged.

**Cause.** `SegmentDirectory::open` follows the log's timeline if the directory has only older ones. The directory lacks its `.history` file,
so the history has no ancestor, and `select_file` selects no segment.

**Test.** `tests/oracle/test_append_of_ancestor_timeline.py`.

**Closed in 0.3.0** by [requiring the end of the WAL](../proven-wal-end.md). The directory's own timeline is selected, and the log's entry at its end shows whether the log has that WAL. The tests are no longer expected to fail.
