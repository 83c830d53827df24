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
A longer tail leaves the journal, and its shard flushes within a minute. Until then a loss needs the shard's server to stop as well.
A read that waits for an entry now names its index and the log server's error. It stays transient, as the object can be restored.

| Option | Why not |
|---|---|
| Flush when the tail is archived | A layer, a manifest and a backup every 5 minutes for each slow shard, even if its journal lasts for days |
| Flush after the trim, without copies | The object can have been damaged hours earlier |
| Store small archive objects twice | Doubles the requests of slow logs, and changes release and scrub |
| Skip the lost entry | Its keys are unknown, so any page could be wrong |

## Open

`metadata recover` returns a shard to the database's last backup, which can be 5 minutes older than such a flush. If the journals have
dropped the tail within that time and its archive object is damaged, the database is lost as before. A fix would keep the tail until the
backup has the flush, which needs the controller to tell the leader. That has not been tried. The design: after each backup the controller
sends each shard's saved index, and a pin ends only at that index. A pin that merely lasts 5 minutes longer fails while no controller is
active. Either way thousands of pins then overlap, which lowers the limit of copies for the tails that have no flush yet.

## Tests

`tests/faults/test_unflushed_tails.py`.

## Cost

At most one more flush for each shard and cycle of the journal. A shard whose log does not grow flushes once. One more value of
`TailLength`, and one item of a request for each open primary and minute.
