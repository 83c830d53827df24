# After a revert, archive objects of the abandoned history passed as present ones

Found by an independent test of [the archive's comparison](../newest-version-cache.md#a-revert-that-keeps-the-later-archive-objects), by a model.

## How it showed

All disks were reverted, and the store kept its later objects. After a loss of all disks, `--from-archive` returned the abandoned history without a warning. By reading, the read-back also accepted an abandoned object in place of the present one, and a release took its last index and LSN.

## Cause

All three relied on the names of objects.

## Fix

- The read-back compares the position of an object's last committed entry with the log. Another epoch or LSN is damage: the present entries are stored again, and the finding names the object.
- A release reads the last entry of an object that overlaps another, and stops while the two disagree.
- `--from-archive` compares the archive with the pointers of the backup, and fails that database if their epochs differ.

That left [a recovery without any object of the present history](bug-archive-recovery-returns-abandoned-history.md). A release also still trusted an abandoned object that no present one overlapped yet, which takes a retention
window below the archive's delay. The controller now reads the last entry of each release from the log's leader, and releases nothing unless that entry is below the retention LSN.
A new field of `SetFirstLogIndexRequest` would have saved the read, but would have needed the activation.

## Rejected

A leader could remove the objects beyond its log. But after a rollback of a majority, they are the only copy of acknowledged commits.

## Tests

`ObjectOfAnotherHistoryDoesNotPassForThePresentOne` and `ReleaseDoesNotTakeTheLsnOfAnAbandonedObject` in `src/log`, `RevertTest.AbandonedArchiveObjectReleasesNoRetainedEntry`, and `tests/faults/test_recovery_after_revert.py`.

## Cost

The read-back decodes one entry of each object. A release reads its last entry, and one for each overlap.
