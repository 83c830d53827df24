# Independent test of the compute, the follower and the mount

By a model that did not write them, on release 0.3.0. No confirmed commit was lost. Its finds are in [bugs/](bugs/README.md).

## Tried and found right

| Test | Result |
|---|---|
| `follower` with two synchronous primaries and a standby, under crashes, promotions, pauses, reloads and faults of log servers and controllers (16, 18) | 168 faults. Streaming resumed within 3 s of each, every restore had every acknowledged commit, and `verify` passed |
| Random DDL with random timeouts on a compute with a cache of 2 MiB and a replica, with clean and killed restarts (15, 18) | 56 restarts with equal rows and catalogs. Files differed after a cancelled [move](bugs/bug-cancelled-database-move-reappears.md), [drop](bugs/bug-cancelled-database-drop-stays-in-store.md) or [reindex](bugs/bug-unfinished-unlogged-index-has-no-file.md) |
| The same with kills under load, a new replica at each checkpoint, and `amcheck` on branches at random LSNs (15 to 18) | 286 replica starts and 59 branches, all right. In 3 runs, two slots returned equal changes across kills and catalog rewrites |
| Reclaim of dentries and inodes by remounts, under those loads | 3,800 remounts. Two `checkpoint request failed` in one run were probably caused by a kill; their log was not kept |
| `mount` against `restore` under equal random DDL, with kills, `--copy` and `pg_checksums` (16 to 18) | 15 rounds of 160 operations, without a difference |
| A kill, a segment switch or a clean stop 0 to 128 bytes before a segment's end, with a slot and replicas (17) | 33 of 33 |
| A compute, a replica and a slot on a branch whose parent is deleted, with retention 0 and erased shard disks (17) | 5 of 5 |
| An unlogged table at the quota | Other sessions were unaffected |

These failures are, or appear to be, bugs of PostgreSQL:

- A slot fails with `could not map filenumber` if its database moves to another tablespace, also on stock PostgreSQL.
- Wrong index scans and a short read followed `ALTER TABLE ... SET TABLESPACE`, an insert and a rollback in one transaction. No stock control was run.
- Once, crash recovery of a restored directory failed with `File exists`, probably for an unlogged relation whose abort was not flushed. No stock
  control was run.

## Not tried

- A user other than root, and real memory pressure.
- FUSE with large folios, which the kernel lacked. They could affect the punched holes.
- The libraries other than the Python writer, and `wal append` on damaged input, which were only read.

## Leads

- After a cancelled `DROP DATABASE`, `CREATE DATABASE` with the same `OID` before a restart writes over the store's old relations, which could bring old
  rows back. It did, and [is now refused](bugs/bug-cancelled-database-drop-stays-in-store.md).
- At the quota, `VACUUM` of an unlogged table failed once when it extended the visibility map, so it could not free the space.
- By the code, `/health` of a compute stays 200 during `pg_ctl stop -m smart`, because `src/compute/instance.cc` never clears `is_ready_`.
- `append_until` with an `end_lsn` at or below the log's end succeeds even if no record ends there (`starts_after_end` in `src/sdk/stream_cutter.cc`).
- A paused compute that is fenced unmounts by path. It could detach a successor at the same mount point if another process still references the old mount.
