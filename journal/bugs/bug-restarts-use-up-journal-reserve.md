# Restarts on a full disk used up the journal's reserve

Found by an independent test of these fixes, by a model. The fix for
[a disk that other data fills](bug-election-fills-journal-disk.md#a-disk-that-other-data-fills) had missed this case.

## How it showed

Other data filled a log server's disk while archive uploads failed. After six restarts with one append of 8 KiB each, or two restarts once it
refused entries, the server stayed down although uploads worked again.

## Cause

The first write after each start began a new segment, in the reserve if no other file was left. The checkpoints that a release needs
then had no space. Two siblings: a new process accepted entries until its first preparation of a file had failed, and the short file of an
interrupted preparation counted as a spare segment.

## Fix

At its start the journal removes short spare files. If at most the reserve is left, it tries to write another spare file. If that fails, it knows of
the full disk before the first entry, and continues its last segment. It first zeroes the rest of that file durably, because valid frames after
a torn one have the same nonce and would return after the next crash. A segment that is damaged, or may have a successor, is never continued.

The first attempt kept the short files. The unit test failed when a power loss restored one whose removal had not been synced.
Another version asked for the size of each new spare file. With that one more disk operation, two `OverloadTest` cases failed: their baseline p99
was 0.91 ms, and 1.40 and 1.63 ms followed the overload. They pass without the needless call, but their bound evidently depends on the schedule.

| Rejected option | Reason |
|---|---|
| Truncate the previous segment to its frames | Whatever has filled the disk takes the freed space |
| Hand the reserve only to checkpoints | Records become durable in order, and each restart during a release would still need a file |
| Continue the last segment at every start | Every start would write up to 8 MiB, perhaps to a file whose writes had failed |

## Tests

Both cases of `tests/faults/test_restart_on_full_log_disk.py` fail without the fix.
`JournalTest.RestartOnFullDiskContinuesLastSegmentWithoutItsTornTail` crashes with writes in progress, and fails without the zeroing.

## Cost

A worker that starts with fewer than two spare segments writes up to 16 MiB before it serves. It did that in the background before. No format changes.
