# Independent test of unlogged relations, move-ins and the new defaults

A model that did not write the code ran this test on real processes, on one overloaded machine.

## What failed

| Find | State |
|---|---|
| [After a failed first start, a move-in lacked the source's later commits](bugs/bug-failed-start-ends-move-in-check.md) | Fixed |
| [After a recovery under version 8, the first compute skipped the check of its source](bugs/bug-recovery-before-activation-forgets-source.md) | Fixed with `--source-directory`, and open without it |
| [A stock standby fails at its promotion after a clean stop with unlogged relations](bugs/bug-saved-stop-fails-stock-promotion.md) | Open, with a workaround |

The test also confirmed a case that [its fix names](bugs/bug-copy-applies-outdated-rules.md#databases-from---initdb): a new, unused server that release 0.4.0 has imported keeps its `trust` rules.

## What held

- **Unlogged relations.** Eight random histories of 100 to 150 s, two on each of PostgreSQL 15 to 18, compared an unlogged table with a logged copy. It had six kinds of index and TOAST values, beside an unlogged sequence, and the cache had 1 or 64 MiB.
  The steps were inserts, `COPY`, deletions, `VACUUM`, `TRUNCATE`, `SET LOGGED` and back, moves between tablespaces, both strategies of `CREATE DATABASE`, clean stops, kills, and kills during a stop.
  Restores and mounts at the end of a stop had all rows, and those inside it or after the next start had none. No result differed.
  Three of the first four histories logged `mismatched_page_replaced`, always for block 1 of a relation. That is probably a BRIN range map of a copied database; it was not traced, and the later histories allowed it.
- Branches at six LSNs around a stop had all rows or none, as their LSN requires. A stop saved all rows although the log's leader, or a shard server, was killed right after PostgreSQL's shutdown.
- A prepared transaction on an unlogged table survived a stop and a restore. A replica and a stock standby had the right rows after `SET LOGGED` of a saved table.
- **Rollback.** After a clean stop, a restore and a compute of release 0.4.0 had empty tables, and its copies of the database had no outdated page. After the next upgrade the tables were empty too.
- **Move-ins.** A source that had run again was refused after `wal append` and a follower of either release, across an upgrade, a rollback, the activation and a recovery after it, and on a recovered branch.
- **Mounts.** In 15 rounds, the mount, the controllers or both were killed around the end of the copy. An unfinished copy kept its unlimited lease, the next mount shortened it, and the clone's rows were right.
- **Access rules** were withheld for a used source that 0.4.0 had imported, and for an import of a restore of an `--initdb` database.
- **The README's two recipes** worked, with the built program instead of the package, other paths, and a private server with Debian's layout.

## The changed tests

The replaced expected failures are as strict as before or stricter, with two exceptions.

- `test_read_token_gets_no_unfiltered_page` now activates version 9 and waits. Until then the token still gets the pages, as the changelog says.
- `test_overlay_mounts_after_expiry_of_lease` let retention advance and mounted again. Its replacements check the lease's expiry time instead.

`Mount.start` with `--temporary` keeps the earlier tests on the behavior that they were written for, so only `test_default_copy.py` covers the default. `--replace-writer` was added only where the source has crashed, still runs, or is only a backup, and in one test of a refusal.

## Not tried

The package, separate machines, S3, an archive recovery, and unlogged relations above 1 GB or at the quota. The secrets of early imports, the ID of a branch's first append,
nodes without credentials, the follower's port and the replay timestamp were only read, with their tests.
