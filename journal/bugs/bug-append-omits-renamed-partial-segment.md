# `wal append` omitted a `.partial` segment that was renamed meanwhile

**Found by** an independent test of the connectors, by a model.

**Symptom.** `wal append` of a running `pg_receivewal`'s directory exited with status 0, but omitted the last segment, with commits that were flushed before the command began.

**Cause.** `SegmentDirectory` lists the files once. `pg_receivewal` renames a segment when it is complete, and `read_at` took the missing name for the end of the WAL.

**Fix.** If a `.partial` file is missing, `read_at` opens the name without that suffix.

**Test.** `ReadsAPartialSegmentThatIsRenamedAfterTheListing` in `src/wal_source/segment_reader_test.cc`.

**Cost.** None.
