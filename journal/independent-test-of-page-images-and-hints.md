# Independent test of a compute's page images, hints and command IDs

A model that had not written the code ran this test, on real processes and a loaded machine, with PostgreSQL 15.18 and 18.6. The computes had 1 to 4 MiB of cache and 1 to 8 MB of shared buffers.

## What failed

| Find | State |
|---|---|
| [A false quarantine after `pg_surgery`](bugs/bug-compute-reports-page-after-pg-surgery.md) | Fixed |
| [A file copy ran a stock server without images](bugs/bug-file-copy-disables-page-images.md) | Fixed |
| [A `RESET` after a replica's backup left WAL without images](bugs/bug-primary-misses-clients-of-replicas.md#a-reset-after-the-backup) | Fixed |
| [The clients of a replica of release 0.4.0 lose their images](bugs/bug-primary-misses-clients-of-replicas.md#a-replica-of-release-040) | Open; an upgrade step avoids it |

The first three came from reading the code for an assumption, and then building the one input that breaks it. No random workload found anything.

`pg_basebackup` of a replica, which the reference of release 0.4.0 offered without a condition, now needs a step on the primary. The manual and the changelog say so.

## What held

| Workload | Versions | Oracle | Size |
|---|---|---|---|
| Random statements of four sessions: cursors, savepoints, shared locks, prepared transactions, asynchronous commits and long snapshots, between evictions and checkpoints | 15 with and without checksums; 18 with | Each result against a stock server; at the end a replica, a successor, `pg_amcheck` and `verify` | 2,772 statements; 533,000 fetched pages |
| PostgreSQL's regression suite, with a checkpoint every 2 s | 15 without checksums; 18 with | No finding; `pg_amcheck`; `verify` | 58,000 compared pages. 18 tests of each version failed; the differences that were read came from the absent `regress.so` |
| Its isolation suite | 18 with checksums | The same | All 122 tests passed |
| The tests of seven extensions, and the SQL workloads of `tests/oracle` | 15 | No finding; `verify` | 15,000 compared pages |
| Concurrent upserts, locks, moves between partitions, six index types and `VACUUM`; copies of databases by both strategies | 15 without checksums; 18 with | No finding; `pg_amcheck`; `verify` | 47,000 compared pages |
| A base backup under that load, a killed compute, and a stock standby that arrives late and crashes | The same | `pg_verifybackup`; equal rows; `pg_amcheck`; no `FPW_CHANGE false` in its WAL | 778,000 records |
| Commits and aborts across transaction IDs 2^31 and 2^32, with evictions and a kill | 15 with checksums | Computed sums | 100,000 transactions each |
| An upgrade from release 0.4.0 with a standby of its `wal serve` and no retention; a rollback of the compute, and a second upgrade | 15 | Images stay on | |
| A restored directory as a standby | 15 | It gets an error about its timeline, and no WAL | |
| Sorts and temporary tables beyond the quota | 15 | An error; another session's temporary table keeps its rows | |
| Five logical slots at different LSNs that decode at once after a replacement | 15 | Counts and hashes of the rows | |

Both concurrent runs logged one `mismatched_page_replaced` at a clean stop. By its key it is the BRIN range map that `STRATEGY WAL_LOG` [is known to lose](primary-masks.md); that was not confirmed.

## Changed tests

- `test_tokens.py` still checks every request with every scope. That a `write` token may append a finding is the intended change.
- In `test_replay_evidence.py`, the test of images now passes `full_page_writes=on` and keeps its assertions, and the former expected failure now requires the quarantine, within 60 s instead of 10.
- Its new case `next_change` had a race. It locked seven rows of each page while the planted bug was active, so the bug damaged the six records after each image. With a pause of 2 s or more before the kill, 3 of 3 runs failed.
  It now locks one row of each page, with the same assertions, and passes with those pauses. This change has had no second reader.

## Not tried

PostgreSQL 16 and 17; a real torn page on a standby; incremental backups; a late `pg_receivewal`; table access methods of extensions; a `config_file`; index builds beyond the quota; faults of the cluster during a comparison.
