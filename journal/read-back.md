# A source is deleted only after its replacement has been read back

## Problem

One flipped bit in a stored layer lost a page although the log had it: no read touched the block before retention released the log. The periodic
scrub cannot prevent that. At 8 MiB/s, 2 TB take three days, and the default window is one. Earlier fixes held the log in the controller's memory
for two special cases, [a shared layer](bug-repair-omits-sibling.md) and [a recovery](bug-takeover-abandons-recovery-scrub.md), and a restart defeated both.

Three steps delete a last other source, and none checked what replaced it: the release of the log, the collection of a merge's inputs, and a journal's trim.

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

Each preparation also asks the log's leader for its status, and publishes `prepared_lsn` after its images instead of with them. A commit and a page read run no new code. Latency was not measured.

A journal no longer recycles during an outage of the object store. Its capacity for an outage falls by what it retains: 1.5 GiB, or up to half of its entries.

## What remains

No check can coincide with the deletion. Damage between the two is a loss, as it would be a moment later. For a layer that interval is one retention round, or lasts until the slowest shard has prepared, or until
a lease that was taken in that round ends. For an archive object it lasts until the slowest journal trims. A longer interval keeps a source that would otherwise be gone, so it adds no loss, and reads and scrubs still repair from it.
A directory store can answer from the kernel's cache.

## Tests

`tests/faults/test_layer_read_back.py`, `test_archive_read_back.py`, `test_unnoticed_damage.py` and `test_recovery_scrub.py`; `ReadBackTest` and `ArchiveVerifierTest` in the simulator.
