# Open: a lagging follower does not pass two promotions in one segment

Found by an independent test of the clients and connectors, by a model.

## How it shows

With `archive_mode=on`, two promotions fall into one segment, which starts within a record. A `wal follow` whose log ends before that segment exits at each start.
A stock standby is stuck too. `wal append` of the WAL directory passes the segment, and the follower can then continue.

## Cause

The stream starts on the first timeline, for which the server reads that segment from the file of the second. The second promotion has renamed that file to `.partial`.

## Option, not built

The follower could change to the last timeline at the start of the segment, within the record. But the server fails a whole message that crosses this boundary, so the
first stream would also have to be aligned with the size of the messages, which PostgreSQL does not document.

## Test and cost

`tests/oracle/test_promotions_in_one_segment.py` is expected to fail.
