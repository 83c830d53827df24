# Standbys and read replicas

**Problem.** A stock standby stalled when its compute was replaced, and a read replica needed a full copy of the data.

## Who sends the WAL

| Option | Result |
|---|---|
| The compute's own WAL sender, with old segments read from the log | About ten lines, and `pg_hba.conf` for free. But a flush can end inside a record, and the successor continues with other bytes there. `pg_receivewal` could complete a segment that the log contradicts. Not built |
| **A server of the replication protocol that reads the log** | Sends only committed records. One connection lasted through two replacements and a kill of the log's leader |

A token as the password would travel in clear text, and needs TLS even on loopback. SCRAM with a password file does not. A replica's private
stream uses an abstract Unix socket and the peer's user ID, so no secret is on a command line. The end of the log is a long poll at the leader,
whose empty answer also confirms the leadership; that is the replica's bound on staleness.

## Skipped transaction IDs

Each start skipped to the next `pg_xact` page. A hot standby adds every ID below a new one to a table with 65 entries for each process
slot, about 8,000, and a shutdown checkpoint does not advance its position once it accepts queries. This was found by recalling PostgreSQL's
logic, and fixed before the first run.

| Option | Result |
|---|---|
| Continue with the exact next ID | The store does not know the IDs of running transactions. It would need a scan of the WAL at each start |
| Records of running transactions, which expire older IDs | A prepared transaction stops that expiry |
| **Abort records for the skipped IDs, 128 at a time** | Up to 140 KB of WAL and one more append for each start. Their timestamp is 0, so that no restore by time changes |

The range starts above the last ID that has a status or is part of a prepared transaction.

## Where a replica starts

A forged checkpoint at the end of the log would start at once. It needs the running transactions and their exclusive locks, and the store
has neither. So a replica starts at the last real checkpoint, which a backward scan finds, and is ready at the end of the log. The price is the replay
of up to a checkpoint interval, and no start from a checkpoint that retention has passed.

## The LSN of a replica's reads

The received LSN would show pages from the future. `minRecoveryPoint` in `pg_control` is ahead by one record, and so could show half of a page split.
The WAL receiver's reported replay position is a lower bound, which is enough: PostgreSQL reads a page only when it has written all its changes.

One case differs from a primary. After a truncation and an extension, a zero page equals the store's page from before the page first existed. It
could be dropped at such a position, and read at a later one that still precedes the truncation. Each file now has a bound for its last truncation. The received
LSN is too loose a bound for that, because recovery first receives all WAL up to its checkpoint record; the last page that recovery has read in sequence is tight.

## A stress run

Three writers ran inserts, deletes, truncations, multixacts and `VACUUM FULL` on tables with B-tree, hash, GIN and GiST indexes, through two kills of the primary, with a
retention of 5 s. Three replicas had 1 MB of buffers and 1 MiB of cache, and two started under that load. With and without checksums, 344 snapshots were consistent,
658,000 written pages were evicted, no replica was replaced, and the final rows and `pg_amcheck` were correct.

Not built: a way past an abridged record, timeline switches within a stream, and `hot_standby_feedback`.
