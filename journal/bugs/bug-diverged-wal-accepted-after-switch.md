# A log that ended with a segment switch accepted the WAL of a diverged source

Found by [an independent test of the connectors](../independent-test-of-connectors-2.md), by a model, from a lead of an earlier test. Fixed for branches, and open for a source without that segment.

## How it showed

A source returned to a snapshot of its disk, on the same timeline, and repeated a transaction of equal size with another value. Both histories then switched segments at one LSN.
`wal append` and `wal follow` continued a branch at that LSN from the other history, and exited with 0. A restore had the rows `111, 333`, and the source `222, 333`.

## Cause

The CRC of a switch record covers only its link to the previous record. So a log also keeps the CRC of its last record with a timestamp. A branch point below the parent's last such record had none.

## Fix

`find_branch_point` finds the last timed record at or below the point: in the point's entry, else in the state of the previous entry, which the leader has in memory while the journal has that entry, else in the archive.
The search of the archive ends after 64 entries or 64 MiB, because the creation waits for it. A point that follows so much WAL without a commit is still compared by its last record alone.

## What remains

If the source has removed the segment with both records, as its shutdown checkpoint does without a slot, only the next record's link can be compared.

| Option | Why not |
|---|---|
| Refuse a directory without the log's last record | Built and undone. It passes the test below, but refuses intact sources for good: one whose log ends with the switch of its base backup, and one whose follower has stopped just after a switch. Their next checkpoint removes the segment, in the second case despite the slot |
| Compare the transaction IDs of the next records | They are equal in both histories of the reproduction |

The remaining segments of two such histories can be equal byte for byte, so no check of that input can tell them apart. A diverged source keeps the segment if it has the follower's slot, whose position precedes the divergence.

**Second reading, by a model.** The argument holds. A later page image of the other history can still contradict the store's version, but only after the append.

## Tests

`test_branch_after_a_switch_refuses_a_diverged_source` in `tests/oracle/test_similar_histories.py`, and `src/log/branch_point_test.cc` for the archive.
`test_diverged_source_without_the_segment_of_the_switch_is_refused` is expected to fail.
