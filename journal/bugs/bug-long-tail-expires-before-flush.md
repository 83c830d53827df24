# A long tail left the journals up to a minute before its flush

Suspected in an independent test, by a model, and reproduced by another model on real processes.

## How it showed

An open shard had 2 MiB of unflushed log, whose archive object was damaged. Another database recycled the journals, and the shard's
server was killed before its next report. The reads failed permanently.

## Cause

A journal [copies at most 1 MiB of a tail](bug-archive-is-only-copy-of-tail.md). A shard with a long tail had no watch, so it learned of
the trim only from its next periodic report.

## Fix

The leader announces a trim a quarter of its journal ahead, when it archives for that release, and notifies the shards with long tails at
once. Each report allows one notice, so a fast journal still causes at most one flush a minute in a slow database.

Copying such tails was rejected: they reach 1 GiB, so a shard that is down would fill the journal and stop the appends of other databases.
For the same reason the cleaner does not wait for the flush. A shard that cannot flush while 384 MiB are appended still depends on the archive.

## Tests

`TailReportTest.ExpiryOfLongTailCausesOneNotice`. The case on real processes failed before the fix and passed after it; it takes 55 s, and is
not in the suite. The earlier announcement has no test of its own.

## Cost

A slow shard flushes after three quarters of a journal's cycle instead of a whole one.

## Final fix

A journal now makes a [read-back](../read-back.md) before its trim, and restores a damaged object, so a shard that cannot flush keeps its tail (`tests/faults/test_archive_read_back.py`).
