# A third independent test of the clients and connectors

By a model that did not write them, on commit 79fb639c. No acknowledged commit was lost. It found one wrong answer, after an uncommon sequence of steps:
[a reused database OID got dropped rows of another tablespace](bugs/bug-reused-oid-gets-rows-of-other-tablespace.md). It also found that
[`/health` passed during a smart shutdown](bugs/bug-compute-health-ignores-smart-shutdown.md), and that [two usage errors printed a token](bugs/bug-usage-error-prints-password.md).

## Tried and found right

| Test | Result |
|---|---|
| `follower` as the synchronous standby of three sources (15, 17). Kills and pauses of nodes, of etcd and of the service, erased log disks, crashed and paused sources, reloads and renames | 244 faults, 22,487 acknowledged commits. None was missing from the log or from a compute, and `verify` passed. Commits resumed within 3 s, and a stop with a paused source took under 8 s |
| Creation, drop and move of databases with three reused OIDs, both strategies and three tablespaces, with splits, kills and two replicas, on a compute (16, 18) and on a followed source (15, 17) | 5 runs with 276 creations; every comparison with the model was equal |
| The same with `file_copy_method = clone` on the compute and on a replica, with unlogged tables, on a build of 18.6 with assertions | 40 creations and 37 moves, all equal |
| Those statements with cancellations and kills at random times (15, 16) | 864 statements; the compute and its replica were right. On 17, the run showed the wrong answer above, and four runs after its fix did not |
| Replica queries under truncations and `VACUUM FULL`, with 1 MiB of cache, half-dropped kernel pages, splits and kills (16; 18 with `wal_consistency_checking`) | 19,902 snapshots with five equal counts each. No query timed out |
| Concurrent and cancelled statements on 11 kinds of indexes, with 1 MiB of cache (15, 18) | 10 clean stops without an `unexplained` residual |
| A `WAL_LOG` copy of a BRIN index, whose range map the clean stop replaces | No quarantine; earlier LSNs restore |
| Imports of backups of a compute and of a replica that follow `wal serve`, the compute or the replica, across restarts (17; a branch of 18) | 10 of 10 moved in with equal rows |
| `--source` while a `FILE_COPY` has copied the second segment of a table, and 8 pages of the first (17) | Imported, followed and moved in with equal rows |
| Segments of 1 GB with a switch, two kills, a replica and a slot | Right, within 55 MB of memory |
| The Python client with four threads, 98 calls of `close`, 1,165 interrupts and 22 faults | 7,788 right reads |
| `pg_ctl restart` on a compute's mount | It stops the compute, and starts no second server |

The slots' owner, the guard of a replica's backups, the skipped pages of dropped relations and the timeout of partial frames were only read.

## Behavior of PostgreSQL

- With `max_standby_streaming_delay = -1`, replay that holds a relation's lock waits for a query's snapshot, while that query waits for the lock. Nothing detects it, on a replica as on a stock standby.
  That matches [the replica's undiagnosed wait](compute-replicas.md#independent-test), whose run had this setting.
- A `CREATE DATABASE` with the `OID` of a cancelled one can get zeroed or outdated pages, also on stock 15 and 18. It did not happen without the background writer, which probably writes to the removed files.
- Stock 17 failed with `PANIC` in a `DROP DATABASE` of a reused OID, after `trying to drop stats entry already dropped`. Stock 15 crashed once in that statement, and its log was not kept.
- A build of 18.6 with assertions aborts in `VACUUM FREEZE` when it logs a page as frozen without dirtying it. The repair of a copied database's visibility maps probably leads to that state. The run with `clone` had that assertion removed.

## Leads

- With 40 MB/s of WAL on four saturated cores, a replica's start failed once because an FSM read got no reply within 20 s. The shards' logs were not kept. It did not repeat at a lower rate.
- After cancelled drops and the reuse of that OID by `FILE_COPY`, a replica of 17 crashed in a later move of the database, and was replaced (three of four runs, two with a log). It wrote a buffer of a file that no longer existed.
  The unlogged drop probably leaves the former database's buffers, which [did give wrong rows](bugs/bug-replica-keeps-rows-of-reused-oid.md).
- In those runs, a database's directory without a relation map outlasted its database. No start drops it, and its OID stays in use. A killed or cancelled `FILE_COPY` probably left it.
- `has_dangling_entry` accepts an index entry for an unused line pointer, so an outdated page of `pg_database` can still look like a drop.
- By the code, a backup with WAL is refused if it ends during a `FILE_COPY` that has copied a later segment first. After `--source`, a restore between the backup's end and that copy's record may fail at the gap.
- `wal serve` still sends neither `in_hot_standby` nor `default_transaction_read_only`, which `target_session_attrs` needs.
- Not tried: the C++ library, a user other than root, real memory pressure, and thousands of databases in one cluster of PostgreSQL.
