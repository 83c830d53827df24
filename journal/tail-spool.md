# Restarting shards from a local spool

## Problem

A restarted shard server replayed the unflushed log of all its databases at once, and a slow database flushes once an hour
([bug-dense-restart-fails-reads.md](bugs/bug-dense-restart-fails-reads.md)). The log servers read and route that log entry by entry, beside their appends.
A planned stop flushed the tails instead, at two objects and an etcd transaction for each shard. A worker reached 2,000 of its 3,100 in 15 s.

## Options

| Option | Outcome |
|---|---|
| Flush whenever the sum of a worker's tails exceeds a limit | Not built. At 8 KiB for each entry, the fleet adds about 100 MB of replay cost a second, and every server has shards of every database. Even a limit of 3 GiB would flush its 25,000 active shards every minute, which [made that workload fail](slow-databases.md) |
| Write the memory layers at a planned stop | Not built. It does nothing for a crash |
| One spool file for each worker | Not built. Tails live from seconds to an hour, so it needs a cleaner, and a scan at the start |
| **One append-only file of frames for each shard** | Kept. A replica reads it when it opens, and a flush makes it obsolete |

## Design

A shard with one replica copies each committed frame. It gets a file at a replay cost of 512 KiB, and a block for each further 256 KiB: every 23 s for
the fleet's small databases, and about once a second at most. A shard that exceeds 2 MiB between two writes is left out for 30 s. A planned stop writes the
remaining frames, and skips the flush of a tail below 4 MiB if its file reaches from the manifest to near the position.

Every intact block is true, so no file is synced, and a race between a write, a removal and a read only lengthens the replay from the log. The exceptions:

- **A reverted cluster** reuses database IDs and positions. Before each round of writes, the worker stores a controller's transaction that is later than the round's frames.
  A start removes all files unless etcd's history has it. That costs two or three reads of etcd and one synced file. A marker key would cost a transaction for each
  worker and round. Without etcd or a controller, nothing is written.
- **A finding** is not spooled, so the replay stops before it, and the log delivers it.
- **A frame names its map version**, and is not applied by a replica with an older map.
- **A failed verification or a rewind** removes the file, which could hold the cause.

## Results

| Case | Before | After |
|---|---|---|
| Simulator: 30 databases, killed after 55 s, links at a third of their capacity | Reads fail | None fails |
| The load of `failover.toml` at 6%, two servers killed and restarted: longest reads | 806 and 614 ms | 279 and 478 ms |

The second row is one run of each, side by side on a busy machine. The earlier build is 54e35782, so other changes are included.

It writes each piece of a slow shard once more; [commit-tail.md](commit-tail.md#the-regressions) has the cost for a fleet without restarts.

## Mistakes

- Consecutive empty frames are merged. The last frame kept growing between its selection and its write, so a shard without pieces was never written. A test that
  expected a replay of 1 s saw 2.5 s; I first blamed its counter.
- The first replay ended at a gap, and later frames were appended only beyond the file's end, so a gap lasted until the next flush.
- Blocks were encoded and checked on the event loop, which the simulator's step budget caught.

## Inactive tails

With its memory half full, the spool dropped the tails that had no file and no frame for 5 s. If such a database resumed, all its frames followed a gap, and a planned stop flushed it.
That was [the suspected cause](bugs/bug-dense-restart-fails-reads.md#why-a-stop-takes-15-s) of stops of 13 to 17 s, and `FullSpoolTest` confirms the mechanism: the stop flushed 32 of 40 shards. The spool now writes those tails, and the stop flushes none.

Dropping only the tails of idle size would have saved files, but keeps the gap for a database that resumes before its shards close. The cost is one unsynced file for each inactive open shard while memory is short.
A shard that closes with a short tail removes its file, so that 27,000 idle databases do not use up the spool's disk space.

## Open

- A tail whose frames were dropped because the spool's memory was full is spooled in vain until the next flush or restart.
- Files are read, and the rest of each tail is replayed, in the order of the replicas' opening. Waiting reads get no priority.
- The spool does not help another server. After a stop that outlasts the failover delay, the successors now replay the short tails that the stop used to flush.

## Independent test

`tests/oracle/test_tail_spool.py` compares pages with stock recovery after a revert with and without `metadata recover`, damage, a split and a merge.
It also deletes a database while its server is down. With `defect.metadata.accept_any_history` the revert returns rows of the abandoned history.

- **Fixed:** one `etcd-position` validated all files, so a file of an abandoned history was replayed if it returned beside a newer position.
  Each block now has its own position. That needs etcd only for blocks of another controller term, or beyond the directory's position.
- **False elections:** none in two runs of `whole_log_no_split.toml` at 6% for 40 s, on two cores with 4 and 16 spinning processes. The second run
  reached only 3.3 MB/s, so its log was not always busy.
- The two `PlannedStop` tests that disable the spool keep their assertions, and still cover the flush of shards outside the spool.
- **By the code, not run:** the spool's buffers take up to a 16th of a worker's memory from the reserve.
- **Fixed later:** the spool [kept its files](bugs/bug-tail-spool-keeps-disk-space.md) on a full disk, and those of closed replicas.
