# A log stayed stopped after its original disks had returned

Found by independent tests of the log and of operations, by models. Fixed.

## How it showed

Two of six log servers started once without their mounts, and then with them. Their common logs elected in a loop for good.

## Cause

The controller set `is_disk_lost` when a server's disk changed, and never cleared it. The returned replicas voted, but a leader opens no
stream to a lost disk, so nothing could commit. With three servers, the placement happened to add the same workers again.

## Fix

The flag now follows the server's record in both directions. This is safe because a restarted replica is recovering: it counts only
after it has caught up, like one with a rolled-back disk. Streams to lost disks were rejected, since a disk that an operator has
marked as lost must not count.

## Tests

`test_logs_resume_when_two_original_disks_return` in `tests/faults/test_log_elections.py`.

## Cost

None.
