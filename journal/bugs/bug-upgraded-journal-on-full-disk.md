# After the upgrade, a journal did not open on a full disk

**Found by** an independent test of the durability and mount fixes, by a model.

**Symptom.** At its first start on a journal of 0.2.0 and a full disk, a log server repeated `journal_recovery_failed`.

**Cause.** A regression of [the durable end](bug-damaged-last-frame-taken-as-torn.md): `Journal::open` required the creation
of that file.

**Fix.** A failed creation no longer fails `open`. The first new segment creates the file, so no new frame is acknowledged
without it. If that fails too, a spare segment file is removed for the next attempt: releasing segments needs a frame, so a
journal that had filled the disk itself could otherwise never free space.

**Test.** `tests/compatibility/test_full_journal_disk.py`, which removes the file from a current journal. It does not check
the removal of a spare file.

**Cost.** Until the file exists, damage to the last frame of the former release is taken as a torn write, as in that release.

## A server with a full disk could not vote

**Symptom.** After a restart of all three servers a log needs every vote, so it waited until space was freed. That was the same in 0.2.0, and without an upgrade.

**Cause.** A vote stores `etcd-position` through a new file, which needs free space.

**Fix.** If that fails, the existing file is overwritten; every member has one since it joined. The record's length varies, and a crash can keep a write
without the new size. So the file is first extended with zeros to 512 bytes, within its allocated block, and synced. Then that one sector is written.
The reader accepts the zeros. A reserve file to delete was rejected, because the process that fills the disk can take the freed block first.
The rules of the election are unchanged.

**Tests.** `test_server_votes_after_a_restart_of_all` in `tests/faults/test_full_log_disk.py`; `PositionFileTest`, with failed writes and power losses.

**Cost.** Version 2 of that file, which is written only in this case. A file system that copies on write still needs free space.
