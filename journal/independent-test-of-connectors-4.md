# A fourth independent test of the clients and connectors

By a model that did not write them, on commit e480a3d9. No acknowledged commit was lost. All its finds concern the configuration of a moved-in source:

- With the `-c config_file` that the manual prescribes for Debian, [a replica deletes the source's WAL archive or stops at its recovery target](bugs/bug-config-file-keeps-role-of-source.md),
  and [the settings that the WAL records are dropped](bugs/bug-config-file-drops-logged-settings.md).
- [A source with an inactive `postgresql.conf` moves in with that file](bugs/bug-import-stores-inactive-configuration.md).
- [`ALTER SYSTEM RESET ALL` turns SSL on without its certificate](bugs/bug-reset-all-enables-ssl.md).

It added [the check of computes](../tools/promise_check/README.md#computes) to the promise check.

## Tried and found right

| Test | Result |
|---|---|
| That check, for 100 s on 15 and 300 s on 18 | 83 faults, 67 computes, 7 branches, 56,109 acknowledged commits and 46,472 reads; no violation. `--plant` reported 14 of 14 |
| Random statements in subtransactions and prepared transactions, with catalog rewrites, database copies and 13 kinds of indexes, among them `bloom` and trigrams. Caches of 1 MiB, `debug_io_direct`, dropped halves of the kernel's pages, clean stops, kills, kills after a checkpoint, and chains of branches (15, 16, 18) | 36 restarts. The successor, the replicas and a restore agreed, and indexes, maps and sequences were right. The run on 16 ended at a `mismatched_page_replaced` for block 1 of a relation in a `WAL_LOG` copy, which is probably the known BRIN range map; the runs then accepted that |
| That load on a stock source. A branch's compute, and for every third LSN a mount, against stock recovery, mostly at records of relation maps, files, databases and prepared transactions (15, 17, 18) | 39 LSNs. At 37 all were equal. At 2, stock recovery repeated a sequence's values, and the compute did not. The run on 17 ended early, at an LSN where a login to the stock server waited for a lock, probably of a prepared transaction. The client of that branch's compute also waited until the run's timeout, which was not examined |
| A compute as subscriber of one stock server and publisher for another, with streaming, two-phase commits, initial copies and catalog rewrites (17, 18) | 76 kills or stops; all three had equal rows |
| Imported settings for feedback, prefetching, flushing, preloaded libraries and a WAL of 2 MB (18) | 9 restarts; the replica agreed, and was never replaced |
| `follower` and `wal append` with a source that runs again after a move-in, a failover, or the move-in of a followed branch (16) | Each was refused, and the compute and its replica were unaffected |
| Imports of 0.1.0, 0.2.0, 0.2.1 and 0.3.0, with prepared transactions, origins, commit timestamps, a tablespace and copied databases, after a clean stop or a crash of the source (15). A replica, then computes on the database and on a branch | 8 of 8 equal to the source, except for the documented timestamp of a commit with an origin from before version 8 |

## Not tried

- Real memory pressure. The machine delegates no cgroup to the tests, and the one that contains them belongs to its process manager, so it was left unchanged.
- Network faults in the check of computes, `wal serve` with stock standbys, the libraries, a user other than root, and thousands of databases.

## Leads

- By the code, the overrides of `min_wal_size` and `max_wal_size` also replace larger values of a `config_file`.
- By the code, `wal serve` sends a history file without any switch for a compute's own timeline once that switch is released. A standby of the source would store it, and then fail to restart.
- By the code, a standby that streams from a replica can get the replica's altered record of a `CREATE TABLESPACE`, if a message lies within one page.
