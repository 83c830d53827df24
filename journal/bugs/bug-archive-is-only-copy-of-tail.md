# One flipped bit in an archive object ended an idle database

Found separately by an independent test of the operator's tools and an independent test of the core, both by models.

## How it showed

An idle database had a short tail, so its shards had closed without a flush. The tail was archived, and the traffic of other
databases recycled the three journals. After one bit of the archive object flipped, no shard ever passed that entry. Appends were
still acknowledged, and every read failed with a transient error that named no object.

## Cause

The journal's cleaner trimmed archived entries regardless of what the shards had published, and nothing made a shard flush when its
tail left the journal. The archive was then the only copy until retention reached the tail, 24 h by default. An open shard of a slow
database, which flushes once an hour, had its only other copy in memory.

## Fix

Closed shards already told the leader their positions. Open primaries now do so once a minute. Before the cleaner trims an entry after
such a position, the shard is told to flush at once, and the leader copies the tail forward until the shard reports a later position.
The measure is the index, not the LSN, because a lost control entry stops a stream too.

The copies have the limit of unarchived tails, from 1 MiB down to nothing under pressure, so a shard that is down cannot fill a journal.
The first version had only that limit. A review, by a model, lost the database again in two ways, and both are fixed. A journal of small
appends recycles by its entry count, and so always under pressure; a short tail now stays until the journal is nearly full. And followers
trimmed unnoticed, so that a drain of the leader removed the last copy; they now report their trims to the leader.
A shard that opens only for its flush closes at once, as thousands can expire together.
A [longer tail](bug-long-tail-expires-before-flush.md) is not copied, so its shard is told to flush earlier.
A read that waits for an entry now names its index and the log server's error. It stays transient, as the object can be restored.

| Option | Why not |
|---|---|
| Flush when the tail is archived | A layer, a manifest and a backup every 5 minutes for each slow shard, even if its journal lasts for days |
| Flush after the trim, without copies | The object can have been damaged hours earlier |
| Store small archive objects twice | Doubles the requests of slow logs, and changes release and scrub |
| Skip the lost entry | Its keys are unknown, so any page could be wrong |

## A recovery undid the flush

`metadata recover` returned a shard to the database's last backup, which can be 5 minutes older than such a flush. If the journals had
dropped the tail and its archive object was damaged, the database was lost as before.

A primary now stores a copy of each pointer before it publishes it, and the recovery adopts each shard's newest copy whose manifest
and new layers exist. A split child can take its parent's. The collector removes a copy after the next backup.

| Option | Why not |
|---|---|
| End a pin only at the index of the backup, which the controller sends to the leader | The first design. Thousands of pins then overlap, which lowers the limit of copies for unflushed tails. Tails above 1 MiB have no pin |
| A pin that lasts 5 minutes longer | Fails while no controller is active |
| A backup after each such flush | If etcd is lost just before it, the journals have the whole outage to drop the tail |
| Adopt the newest manifest | It has no log position, and a shard without pieces in the tail stores none, although a lost entry stops its stream too |
| Store the copy after the publication | After a crash in between, the successor reports a position that has no copy |
| Adopt only if the archive is damaged | Reads the archive while the cluster is down, and runs too rarely for the simulator to test it |

[Earlier reasoning](../metadata-recovery.md) held an unpublished manifest to be unsafe. That was too cautious: its layers hold only committed
entries, and the collector spares everything that is pending in the backup's pointer. The real hazard is retention. An adopted shard can have prepared
a target that the backup lacks, and would count as prepared for a lower one without its images. So the recovery repeats that step of retention.

A publication that only prepares a target proceeds without a copy if the store refuses it, so that a full store does not stop retention.
Publications of earlier releases have no copy.

## Tests

`tests/faults/test_unflushed_tails.py` and `test_recovery_keeps_publications.py`; `RecoveredPointerTest` and
`RetentionRepairTest.RecoveriesDuringRetentionKeepEveryPageAndSize` in the simulator.

## Cost

At most one more flush for each shard and cycle of the journal. A shard whose log does not grow flushes once. One more value of
`TailLength`, and one item of a request for each open primary and minute.

Each publication takes one more PUT, after that of its manifest, and later a DELETE. Two tests that count objects and requests,
`IdleShardPublishesOnlyItsPosition` and `HourAtThreeKilobytesPerSecondCostsFewRequests`, now count the copies separately.

## Later change

The read-back before each trim has since replaced the pins and the flushes of open shards ([why, and at what cost](../requests-follow-bytes.md#a-tail-that-leaves-the-journals)).
