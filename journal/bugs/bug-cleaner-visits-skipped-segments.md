# The journal's cleaner counted through 2^32 skipped segment numbers

**Found by** [seed 11036553](bug-seeds-after-last-fix.md) of the simulator, whose run did not end. **Fixed.**

**Symptom.** A log worker, with all of its logs, was blocked for minutes.

**Cause.** After a rollback of its disk, a journal skips 2^32 segment numbers. If the first write to the next segment fails, that segment is removed, so no live segment follows the gap.
`Journal::find_next_sequence` then returned `sequence + 1`. `JournalCleaner::archive_before_release` waits only while it is near the last number, and a segment without keys has nothing to await, so it visited each number without suspending.
A debugger showed 2^32 + 10 as the last number, and 800 million as the loop's.

**Wrong guess.** One stack sample suggested a retry without a pause on the full disk. The loop was finite, and the full disk mattered only because it failed that one write.

**Fix.** Without a later live segment, the function returns the journal's last number. A yield in the loop would have unblocked the worker, but would have kept a core busy and the early archiving off for those minutes.

**Test.** `JournalTest.NextSequenceJumpsOverSkippedSegmentsAfterFailedFirstWrite`. It expects a number above 2^32, where the former function had `sequence + 1`.
