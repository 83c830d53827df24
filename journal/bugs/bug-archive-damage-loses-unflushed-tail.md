# Damage to an archive object after its read-back loses a shard's unflushed log

**Found by** [an independent test](../independent-test-of-archived-tails.md), by a model. Open, except after a scrub. The fault model excludes it: the object store keeps what it has acknowledged.

**Symptom.** An open shard of a slow database has 1.6 MB of unflushed log, and a neighbor recycles the journals. One bit of the archive object flips. `scrub` reports it, and reads still succeed.
Then the shard's server is killed. The replacement cannot pass the damaged entry, so every read of a later LSN times out, whichever page it names. The former server's return does not help: it has removed its spool, because the shard has moved.
Reads resume when the object is restored. In release 0.4.0 the same steps fail no read, because the shard has flushed before the damage.

**Cause.** [An object that has been read back counts as a durable copy](../requests-follow-bytes.md#a-tail-that-leaves-the-journals), like a layer. But a damaged layer is repaired from a replica's copy, and otherwise fails only its keys.
Nothing used the primary's copy of the tail, and the manual still said that a lost archive object affects no page.

**Partial fix.** A scrub that cannot restore an archived entry sends `FlushShardRequest` to each primary of the database, once in each pass. A failure is logged as `scrub_flush_failed`.

**What is left.** The periodic scrub runs daily, and a tail is unflushed for up to an hour, so it rarely comes first. A shard that is down or closed cannot flush what it has not read.

| Option | Why not |
|---|---|
| Flush when the tail leaves the journals | That is release 0.4.0, in which a slow database beside a busy one published ten times as often |
| Keep the spool of a shard that has moved, and return the shard to it | Not built. The spool is not synced, and holds only slow shards |

**Tests.** `tests/faults/test_damaged_archived_tail.py` has the scrub's flush, and two expected failures. Those keep the faults that the tests of 0.4.0 excluded: one for an open shard, and one for a shard that is down.
