# After a revert, a recovery adopts a publication of the abandoned history

Found by an independent test of [the archive's comparison](../newest-version-cache.md#a-revert-that-keeps-the-later-archive-objects), by a model, on real processes.

**How it shows.** All disks are reverted, and the store keeps its later objects. The cluster starts and serves right pages. Its log passes the indexes of those objects, etcd is lost, and `metadata recover` succeeds
without a warning. Then 8 pages were wrong at an LSN that the present history had acknowledged.

**Cause.** The recovery adopts the pointer copy with the highest write order whose index the log has reached. A shard serves reads up to its pointer's LSN without a comparison with the log, so the
[earlier form of this bug](bug-recovery-adopts-copy-of-replaced-entries.md) was a wrong answer too, and not only an outage.

**First fix.** A copy whose LSN is above the log's end is removed, as one with a higher index is. A copy remained adoptable if the present log has passed both its index and its LSN, until the shard has a publication
with a later write order or the collector removes the copy.

| Complete fix | Why it was not built at first |
|---|---|
| The log servers report the first index of each epoch | Changes a stored record, and two histories with one election each have the same epochs |
| The recovery compares the copy's position with the archive | The present entry may be only in the journals, and the abandoned object then confirms the copy |
| A shard serves a recovered pointer only after the log has confirmed its position | The most promising. It changes the start of every shard, and needs a way back to the backup's pointer |

**Fix.** The first of these. The log servers report the end of each epoch in their journals, and a copy whose epoch differs from the log's at its index is removed.
The objection was wrong for the case that matters: an election in the abandoned history is a controller transaction, which the cluster's backup follows within a second, and the nodes then refuse the reverted etcd.
So a cluster that starts has abandoned no election, and its own election at the start gives the present history another epoch.

That left a position below the journal's base, and everything before version 8 is active.

**Third fix.** The recovery also compares each copy with the [stored starts of epochs](bug-archive-recovery-returns-abandoned-history.md#fix), which need no activation. A position below the journal's base
is compared with the archive: the objection in the table does not hold there, because the log has archived its own entry before the trim. It costs a listing for each database with a candidate, and a read of one entry in the rare second case.

**What remains.** A revert that includes the memory of the log's leader continues the same epoch, with no election. A comparison of LSNs would not help: two histories with chunks of equal sizes have equal positions,
as in the test. Only a checksum of the log's content in each pointer could tell them apart, which changes the journal, the archive and the pointers, and was not built.
Before version 8 is active, a copy within the journals also passes if the store was down until the leader's epoch ended.

A second reader, a model, agreed that positions cannot tell two histories of one epoch apart. The checksum would, so this remainder has a fix that was not tried, and is too large for a small change.

**Tests.** `tests/faults/test_recovery_after_revert.py`, where `test_publication_of_the_same_epoch_is_not_adopted` is expected to fail, and `PointerRecoveryTest`.
