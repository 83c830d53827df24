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

**What remains.** If the present history has left neither an archive object nor a backup with a pointer within the archive's range, the store equals that of a cluster that was never reverted, and the recovery returns the abandoned history.
Only an upload before a new leader's first acknowledgement could show the difference, and every election would then depend on the store. A release also trusts an abandoned object that no present one overlaps yet, which takes a retention window below the archive's delay.

## Rejected

A leader could remove the objects beyond its log. But after a rollback of a majority, they are the only copy of acknowledged commits.

## Tests

`ObjectOfAnotherHistoryDoesNotPassForThePresentOne` and `ReleaseDoesNotTakeTheLsnOfAnAbandonedObject` in `src/log`, and `tests/faults/test_recovery_after_revert.py`.

## Cost

The read-back decodes one entry of each object. A release reads one entry for each overlap.
