# Slow databases

## Problem

`fleet.toml` failed on a disk, and S3 requests for its 3,000 slow databases extrapolated to $14,000 a month. I counted the
objects after a run with all 3,000 active databases and 3,000 idle ones. Every timer in the system was sized for a busy database:

1. **Archive.** The journal recycled its 256 MiB every 6 s. Each log with a tail above 16 KiB then wrote an object, on each of its
   three replicas, because their journals advance in step. A log alone in its journal was never archived.
2. **Flushes.** Each shard wrote a layer, a manifest and an etcd transaction every 60 to 120 s, for 30 KB. Idle shards did
   too if they had not closed within 60 s: a whole preload had written 108,000 layers when I stopped it at 21,000 databases.
3. **Rounds.** Each flush made the controller back up and collect the database within 30 s.

On a directory store each object is a new file and two syncs, on the journals' disk.

## Options

| Option | Outcome |
|---|---|
| One object for the flushes or tails of many databases | Not built. It needs an index from databases to objects, collection across databases, and a rewrite for each deletion, and a database's prefix would no longer hold all of it. It would allow an archive lag of seconds |
| Small layers inside the manifest | Not built: it saves half at most |
| **Flush by the length of the log, archive by age** | Kept. No format changes |

- A shard flushes by age only when its log has crossed a multiple of 6 MiB. The offset depends on the database, so all its shards
  flush together, and a fleet has its steady rate of flushes from the start. The price is a replay of up to 6 MiB after a failover.
- Tails of up to 1 MiB are copied forward in the journal. The limit falls as copies accumulate.
- The leader archives a quarter of the journal ahead of its cleaner, so followers find the entries archived.
- A sweep archives each tail within 5 minutes. That costs 15 of the 95 requests below; 1 minute would cost 75.
- A database whose log grew by less than 4 MiB gets a round every 5 minutes.

## Gains

One simulated hour of 8 shards at 3 KB/s, with archiving by age in every row:

| | PUT and LIST | All requests |
|---|---|---|
| Neither change | 1,400 | 5,130 |
| Fewer rounds only | 1,160 | 3,354 |
| Fewer flushes only | 99 | 208 |
| Both | 95 | 200 |

Fewer rounds thus save little in the object store. They save etcd reads, and they postpone the first edit and route of each
new database by 5 minutes, which is after the end of `fleet.toml`.

The run with 6,000 databases, on a machine whose load average was above 100, so only the counts are comparable:

| | Before (79 s) | After (74 s) |
|---|---|---|
| Archive objects | 14,136 | 424 |
| Layers | 17,826 | 1,677 |
| Failed reads | 7,677 | 0 |

The second run also had a journal of 1.5 GiB, which by itself makes the cleaner archive six times less often.

## Wrong guesses

- I expected the generators to be most of the CPU. At 3% of the fleet they took 0.28 cores and the servers 2.6, mostly by
  polling, and their profile was flat, so I left them unchanged. That extrapolates to 9 cores. On the busy machine they got
  under 3 and sent seconds late, probably because the scheduler gave their one session the share of one process.
- The first sweep ran every 5 s for ever, which a test of idle logs caught. It now waits for a journal write.
- A larger retained journal left no room for copies below the threshold of pressure. Copies now count within it.
