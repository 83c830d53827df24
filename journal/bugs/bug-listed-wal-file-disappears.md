# `wal append` failed if a listed file of a running server disappeared

**Found by** an independent test, by a model, which saw it once with a standby's history file.

**Cause.** The command lists `pg_wal` and then opens the files. A standby that restores a history file from its archive removes the old one before it renames the
copy. A server also recycles its oldest segment, from which the command reads the segment size.

**Fix.** It waits up to 5 s for a listed history file, and takes the size from the next segment. Ignoring the history file would select an abandoned timeline.

**Tests.** `SegmentReaderTest.WaitsForAHistoryFileThatIsBeingReplaced` and `IgnoresAnOldSegmentThatIsRecycledAfterTheListing`, with dangling links. The race was not
repeated with a real standby.

**Cost.** A dangling link delays the error by 5 s. A listing that misses the history file can still fail the command, which then appends nothing.
