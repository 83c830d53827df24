# A second independent test of the clients and connectors

By a model that did not write them, on commit 6b94d952. No acknowledged commit was lost. It found three wrong answers, each after an uncommon sequence of steps:
[a saved logical slot omits rows after another server has been the writer](bugs/bug-stale-slot-skips-changes.md), [a reused database OID gets dropped rows](bugs/bug-cancelled-database-drop-stays-in-store.md),
and [diverged WAL is accepted after a segment switch](bugs/bug-diverged-wal-accepted-after-switch.md).

## Tried and found right

| Test | Result |
|---|---|
| Transfers on a followed source, its move-in or failover, and a branch whose parent is deleted, with a replica. Kills, pauses and packet loss of nodes, splits, kills after a checkpoint, live replacements (15 to 18) | 4 runs, 121,064 acknowledged commits, 228 faults or cache evictions, 1,493 checked snapshots, 33 backups or restores. In 2 earlier runs, the checker flagged only an `ECONNABORTED` error of a killed compute, which it now accepts |
| A moved-in source crosses the wraparound of transaction IDs and OIDs (15, 18) and of multixacts (15), with copied sequences, prepared transactions and a slot | 14 restarts. Replicas, a stock standby, branches, restores and mounts agreed |
| A table of exactly and above 1 GB: growth, truncation, `FILE_COPY`, a move of its database, kills, a replica, a branch, a mount (18) | 8 of 8 checks |
| Incremental backups across a kill and of a replica, `pg_rewind` from a compute, `pg_createsubscriber`, a backup with `cp`; `pg_upgrade` from a mount of 17 to 18, then import, copy and move-in | 6 of 6 |
| The source's ext4 loop device loses its unsynced writes, under `wal follow` (17) and `wal append` (15) | 16 power losses; no lost commit or false divergence |
| Each start changes commit timestamps, hints, `wal_level` and full-page writes (15, 16, 18) | 42 restarts |
| `pg_checksums` enables or disables checksums of a followed source | 2 of 2 |
| Import, branch, computes and slots of 0.3.0, then the upgrade and the activation (15, 18) | 24 starts |
| Restore, mount and a branch's mount of the stored clusters. They lack catalogs, so no compute ran | 7 of 7 equal |
| `copy_file_range` and `sendfile` on a compute. It only emulates `file_copy_method = clone`, which the installed builds lack | 67 files |
| A cluster, import, `wal append` and restore as `postgres` | Right. `compute` and `mount` refuse, because `/dev/fuse` has mode 0600, which was left unchanged |
| The replica's undiagnosed wait under truncations (15, 18) | Not reproduced in 2 runs of 60 s |

## Leads of a loss

| Lead | What was done |
|---|---|
| The same OID after a cancelled drop | Reproduced |
| `wal append` after a segment switch | Reproduced |
| Wraparound, `pg_upgrade`, 1 GB on a compute, power loss of a source | Run; right |
| Halves of pages | Evictor and comparison read. The ledger ran with a cache of 2 MiB, but dropped only whole files from the kernel's cache |
| Page repairs with a standby's backup | Only read |
| A sequence whose page is corrupt at the start; quarantined catalogs; thousands of databases | Not tried |
| Zeros in one-page reads of WAL | Only read. A slot or summarizer should fail at the invalid record |
| `append_until` at or below the log's end | Only read: it succeeds without a comparison, and stores nothing |
| A paused compute unmounts its successor | Only read; no path to a loss was found |
| A backup that spans a `FILE_COPY` of over 1 GB; `pg_receivewal` taken for a standby; equal timelines of two recoveries | Not tried |

## Not tried

- The C and Python libraries were only read.
- A compute or mount of a user other than root, and real memory pressure.
- New lead: `CacheInvalidator::punch_holes` (`src/fuse/cache_invalidator.cc`) opens files by path. After a lazy unmount under a compute with checksums, it could punch holes
  in a data directory that is then restored at that path.
