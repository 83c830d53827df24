# A lagging follower did not pass two promotions in one segment

Found by an independent test of the clients and connectors, by a model.

## How it shows

With `archive_mode=on`, two promotions fall into one segment, which starts within a record. A `wal follow` whose log ends before that segment exits at each start.
A stock standby is stuck too. `wal append` of the WAL directory passes the segment, and the follower can then continue.

## Cause

The stream starts on the first timeline, for which the server reads that segment from the file of the second. The second promotion has renamed that file to `.partial`.

## Fix

If two timelines of the source's history end within one segment, the stream stops at the start of that segment. A second stream continues on the last timeline, with the
same chunker, because the boundary can be within a record. It starts on a thread of its own, since the pool that parses WAL must not wait for a source.

The server fails a whole message that crosses the boundary. So the first stream starts at a multiple of 128 KiB, the size of a message, and the bytes before the cursor are skipped.
The read of the last record's CRC does the same, or it would take that failure for removed WAL and skip its comparison. PostgreSQL does not document that size. With another one
the follower would fail as before, and accept nothing wrong.

## Test and cost

`tests/oracle/test_promotions_in_one_segment.py`, also with a log that ends less than one message before the segment. Such a history costs one more stream, and up to 128 KiB for each read before it.
