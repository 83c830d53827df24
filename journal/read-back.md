# A source is deleted only after its replacement has been read back

## Problem

One flipped bit in a stored layer lost a page although the log had it: no read touched the block before retention released the log. The periodic
scrub cannot prevent that. At 8 MiB/s, 2 TB take three days, and the default window is one. Earlier fixes held the log in the controller's memory
for two special cases, [a shared layer](bugs/bug-repair-omits-sibling.md) and [a recovery](bugs/bug-takeover-abandons-recovery-scrub.md), and a restart defeated both.

Three steps delete a last other source, and none checked what replaced it: the release of the log, the collection of a merge's inputs, and a journal's trim.

The sections up to "What remains" describe the first design (commit 2ec79ae4). The [independent test](#independent-test) moved both read-backs closer to the deletion.

## Layers

| Option | Reads of a layer | Result |
|---|---|---|
| After each upload | One, for every level of compaction | Misses all damage during the retention window, which is the reported case |
| A flag in the manifest, set when the log begins to expire | One | A new stored field. And the flag is set too early in an idle database, whose last archive object stays until the next write, perhaps for months |
| The controller asks the primaries before each release | One | Closest to the release, but a read of hours needs polling and remembered replies, as the controller's scrubs did |
| **In the preparation of retention, chosen by the log's first index** | One, unless its log outlasts a step | Chosen. Nothing is stored, and the controller already waits for every shard's `prepared_lsn` |

Only the last was built. A layer is read if it starts below the target and the log still has its first entry. A restart, split, merge or recovery therefore needs no code of its own.
The same condition selects the damage that retention waits for, so a block that is lost for good delays nothing. A worker remembers a read-back for the rest of that step and for one
minute: with a window of 0 s, the layers of an unarchived tail would otherwise be read twice a second.

I first meant `repair_timeout` to end every wait. That would release the only source of a repair that an outage has delayed, so it ends only the wait for a repair that has no source.

Two further cases came from reading the code:

- A store whose history had all expired skipped the preparation. Its log can still exist, so it now skips it only after it has seen that log released.
- The first layer of a promoted secondary named log entries whose pieces it omits. Their release made it unrepairable before its LSNs began to expire, and the rule above would have skipped it. Such a layer now starts at the adopted position.

The output of a compaction, repair or merge is read back before its installation if `prepared_lsn` has passed its start. Other outputs still have their log, and are read when that expires.

## Archive objects

A read right after the upload would again miss later damage, and an older copy of the store. So it precedes the trim. Three journals trim each object; to read it once, followers ask the leader's
worker, and read it themselves if that fails. Letting only the leader check, without a request, fails when a follower that has already trimmed becomes the leader. One GET fetches the object, and the thread pool checks
its frames without decompressing them. A cleaner that is behind reads four objects at once.

## Cost

96 MiB of incompressible page images in one shard, on MinIO behind a counting proxy, with archive objects of 2 MiB and journals on 128 MiB. The window then falls from 1 h to 0 s. One run each.

| | 0.2.1 | With read-back |
|---|---|---|
| Archive PUTs | 50, of 102 MB | 48, of 101 MB |
| Archive GETs, for three journals | 0 | 44 |
| Listings of the archive | 101 | 108 |
| Layer PUTs | 12, of 188 MB | 12, of 188 MB |
| Layer GETs, of up to 2 MiB | 0 | 52, of 103 MB |
| All requests | 2,385 | 2,544 |

Each preparation also asks the log's leader for its status, and publishes `prepared_lsn` after its images instead of with them. A commit and a page read run no new code, but the archive's reads [slowed commits on a shared disk](read-back-on-one-disk.md).

A journal no longer recycles during an outage of the object store. Its capacity for an outage falls by what it retains: 1.5 GiB, or up to half of its entries.

## What remains

No check can coincide with the deletion. Damage between the two is a loss, as it would be a moment later. For a layer that interval is one retention round, or lasts until the slowest shard has prepared, or until
a lease that was taken in that round ends. For an archive object it lasts until the slowest journal trims. A longer interval keeps a source that would otherwise be gone, so it adds no loss, and reads and scrubs still repair from it.
A directory store can answer from the kernel's cache.

## Tests

`tests/faults/test_layer_read_back.py`, `test_archive_read_back.py`, `test_unnoticed_damage.py` and `test_recovery_scrub.py`; `ReadBackTest` and `ArchiveVerifierTest` in the simulator.

## Independent test

By a model that had not written the code.

**The argument of "What remains" does not hold.** It compares with an earlier release of the source. The fault model promises more: an object is lost only if it is damaged
after that release. The interval had no bound, and a sentence added to the fault model had defined it away.

- Shard 1 of two read its layer back, shard 2 could not read its own, and one bit of the first layer flipped meanwhile. The log was then released, and a page was lost
  (`test_damage_while_another_shard_delays_the_release_is_repaired`). My first attempt passed, because a compaction happened to find the damage before the release. By the code, a lease,
  an outage of the controller and the remembered minute open the same interval.
- By the code, a follower with a quiet journal trimmed on the strength of a read-back that the leader had made days before, although that follower was the last source. So did a leader after an early request of a follower.

| Option for layers | Reads | Interval | Result |
|---|---|---|---|
| In the preparation | One | Unbounded | The first design |
| Also before the release, unless the first is recent | One, or two after a delay | A round of 30 s, and the reads | Not built: two mechanisms, and a clock decides |
| **Only before the release** | One, or more after a delay | The slowest shard's reads, a backup and one request | Chosen |

The controller lists the archive to learn the log's next first index, polls each primary, and deletes as soon as the last one has finished. A read-back counts only for the attempt whose ID it has. An attempt in which
failures lasted longer than the reads is repeated, which bounds the interval to twice the reads and one second. Repeating after every failure could starve a read of hours. The polling runs beside the retention rounds.
This removed the remembered minute, the flag for settled stores and the preparation's request to the log. A layer is no longer read while its log stays, and a pending repair retains only the log, not the history of all shards.
The preparation still reads the duplicates of its images, whose source is that history.

The rest cannot be removed: the reads of one release take their bytes divided by 400 MiB/s for each worker, and an object store has no deletion that is conditional on another object's content.
Smaller releases would shorten it for a busy database, down to one layer, at the price of a backup each. That was not built.

Each journal now needs a read-back of the last 15 s when it begins to trim an object. Journals that trim together still share one GET; otherwise there are up to three. A read for each segment would cover an object whose trim
takes minutes, but would read a log of 50 KB/s about 15 times, so the release of an object begins with its first entry. A follower whose own read has failed asks the leader for 5 minutes, so it recycles without the object store, as before.

Cost, from the code: a release has one more listing and one request for each shard. A round that releases nothing lists on the controller instead of the leader. The table above was not measured again.

The test of an accepted copy of the store failed 3 of 12 runs under load: exactly those in which the journals had trimmed, before the replacement, an object that the copy lacked. The fault model permits that loss,
so the test now waits for each upload, and appends too little for a trim before the replacement.

Outage of a directory store, with journals of 80 MiB that were recycling, one run each: appends of 1 MiB continued for 59 MiB, against 67 MiB with 0.2.1, then failed with "the log is full". They resumed 0.5 s after the outage, and
`verify` passed. With small entries the capacity can halve, by the code. I kept that: the alternative trims the last source unchecked.

Erasure: a database of real WAL, with a split, a merge and restarts, was deleted while a log server and a shard server were paused, and a second log server restarted during its pass. A row's text was
in no file of the cluster after 116 s. Not tried: S3, a full disk, and etcd's own history.

## Second independent test

By a third model, which read the controller's release.

**A read that timed out counted as reading.** Only the last poll of 1 s before a failure counted as a stall, so an outage whose calls fail after 30 s never repeated the attempt, however long it lasted.
A layer that one shard had read before the outage was removed during it, and its pages were lost (`ReleaseRepeatsItsReadBackAfterReadsHaveTimedOut`). Each failure now counts the time since the previous one, up to 2 minutes.
The price: an early failure can repeat the reads, and a long read-back that fails more often than every 4 minutes retains the log until that ends, with `log_release_delayed`.
Replies that report their bytes would be exact, and were not built. A FIFO in place of the layer did not reproduce it: the directory store treats that as damage.

By reading only:

- Each poll uses the current shards, so children and placed merged shards are read. A new primary reads again, a closed shard opens, and a new controller starts a new attempt. A database whose bound is unchanged costs no request.
- A merged shard that is built but not placed is not read again. Its read-back is that of its build.
- A pause of the controller, or a slow backup, between the reads and the deletion is not measured.

Of these last three, the slow backup did lose pages in the simulator (`ReleaseRepeatsItsReadBackAfterASlowBackup`). My guess about the pause was wrong: a long one ends the controller's term, and
its test passed before any change. The age of the reads is now checked after the backup, and the next step is the log entry that releases. Before, the leader first listed the archive, which could also be slow.
The tolerance of 1 s doubles with each repetition up to a minute, since a fixed one would never release with a backup that always takes 2 s. A merged shard without a placement counts as a failure
of the attempt; that case has no test of its own.

## Later changes

The check now covers [descendants](bugs/bug-release-ignores-branches.md), [merged layers of a branch](bugs/bug-branch-releases-log-of-merged-layer.md),
[deletions](bugs/bug-parent-deletion-loses-branch-pages.md) and [unreadable entries](bugs/bug-unreadable-entry-trims-journal.md). A [second read](bugs/bug-damage-between-read-back-and-release.md)
closes the interval that "cannot be removed" above. The merged shard without a placement has a test, `LogStaysUntilAMergedShardHasBeenPlacedAndReadBack`.

Two suspicions remained:

- **A publication was refused for a missing `.images` object** ([build pacing](build-pacing.md)). By reading, no live object was deleted. A publication reads no object. Its only such error is the check
  after each upload (`GuardedObjectStore::guard_upload`), so the object was in no manifest yet. The collector deletes such an object only once its writer's term has ended, and that writer cannot publish. The run was not repeated.
- **A long tail whose shard cannot flush has the archive as its only copy.** That is so, and is a case of [the single copy](bugs/bug-single-copy-after-release.md).
