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

**Remaining limit.** A vote writes `etcd-position`, which needs free space. After a restart of all three servers a log needs every
vote, so it waits until space is freed. That is the same in 0.2.0, and without an upgrade.
