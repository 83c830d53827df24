# PostgreSQL 16, 17 and 18

**Problem.** The store accepted only version 15, which is near the end of its support.

## How the differences were found

The redo functions and WAL headers of the four stable branches (15.20, 16.16, 17.12 and 18.7) were compared without comments and
renames: heap, the six index types, generic records, page operations, both maps, truncation, the SLRUs and `pg_control`.
`src/postgres/version_layouts.h` is the result. An earlier comparison of the headers had missed these:

- B-tree `VACUUM` clears the cycle ID since 18. No layout changes, and only an image with a cycle ID shows it.
- A hash squeeze since 17 can reference its target page and leave that page's `pd_lsn` unchanged.
- A VM clear with a block reference sets `pd_lsn`, and only if a bit changes. An implicit one never does.
- `pg_control` of 18 has 292 bytes before its CRC, and the stored control page had room for 288.
- `pg_hba.conf` can include files since 16. Without them, a restored server does not start.
- Sixteen new settings have text values, which the import's allowlist would have dropped. Since 18, `max_active_replication_origins` limits the origins.
- `backup_manifest` has version 2 since 17.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Where versions differ | One table of fields, which the shared redo functions test | Redo for each version: four copies for a few differences. Conversion of records to the form of 15: a prune of 17 would become two changes of one page at one LSN |
| A VM clear with a block reference | An ordinary block change, and no implicit clear for that record | Conversion to the implicit piece, which has no image and does not set `pd_lsn` |
| That VM page is missing | Create it, as an implicit clear does | Fail, as stock recovery does. An import zeroes a damaged map page, which would then be unreadable |
| 64-bit SLRU page numbers | The decoder drops the high half, so state changes have one stored form | A version in each state change |
| The programs of `compute` and `--initdb` | `--bin-directory`; a wrong version is refused before the fencing | A search of the distributions' directories |

The stored form of a block change already had a version, which is omitted for 15. Later versions pay one byte for each change.

## Cost for version 15

Instructions of `redo_speed` under callgrind, for 245,216 records of pgbench, bulk changes and a freeze, without images. Times were not measured.

| Build | Millions | Change |
|---|---|---|
| Before | 1,665.5 | |
| First working version | 1,687.5 | +1.3% |
| Resource manager as a template argument of the heap checks | 1,680.7 | +0.9% |
| A separate path for records with one reference | 1,676.7 | +0.7% |
| Line pointers shifted in their packed form | 1,641.6 | -1.4% |

The last gain is unrelated to versions, and comes from B-tree vacuum. Heap records keep the 0.7% that precedes it.
A table of the VM flags in place of branches gained nothing, and stayed because it is easier to read.

## Wrong guesses

- The first run refused all WAL of 17: the minimum size of a prune's main data was still that of 15.
- The compute was expected to need `fallocate` for 16. The file system refuses it, and glibc then writes the zeros.
- An update was taken to be on one page if it had one reference. With a VM reference it has two, so the test is now the absence of the old page's ID.

## Results

The servers were 16.14, 17.10 and 18.6. Only 18.6 logs VM references; 17.11 and later have the same redo in their source.

| | 16 | 17 | 18 |
|---|---|---|---|
| Page-changing record types in the workloads, each at least twice | 83 of 83 | 83 of 83 | 83 of 83 |
| Random seeds with splits that equal stock recovery | 100 | 100 | 100 |
| Regression suite: page-changing records in each of two runs, in millions | 2.0 | 2.1 | 2.2 |

One regression run had no images, and the other checksums and `wal_level = logical`. Each equals stock recovery at five LSNs, no image
contradicts its replay, and its restore passes `pg_amcheck`. The suite's `tablespace` test failed on the stock server in every run; it expects in-place
tablespaces to be off, and the test servers allow them. The build of 16 lacks LZ4 and Zstandard, so its images used pglz.

The seeds were 16001 to 16101, and likewise for 17 and 18. Seeds 16044, 17090 and 18035 gave no comparison: the source's own crash recovery with
`full_page_writes = off` ended with a segmentation fault in `BufferGetBlockNumber`. That matches a bug of BRIN redo on a missing page, which
all four stable branches fixed after their last release. The seeds of `tests/versions` have no such crash.

`tests/versions` takes 630 CPU-seconds on a loaded machine. If the server's user cannot reach the checkout, it installs PostgreSQL again
in a temporary directory. A copy of the installation was tried first, and still read its original prefix.

## Independent test

By a model, on real processes. It found no wrong page, lost row or wrong refusal. Heap prune, freeze, visible and inplace redo agree with the source
of the first release and of the stable branch of each version, and the VM clears with the branches of 17 and 18.

| Input | Versions |
|---|---|
| A standby's backup, then `wal follow` as a synchronous standby through a promotion and a crash, under inserts | 16, 17, 18 |
| Epoch 5 with prepared transactions, multixacts, origins, commit timestamps, both strategies of `CREATE DATABASE` and `--time`. All forks were compared after two kills of the cluster and a split | 16, 17, 18 |
| A compute with 2 MiB of cache, killed three times under pgbench, `COPY` and `VACUUM` | 16, 17, 18 (`io_method` of `worker` and `io_uring`) |
| Tar and `--source` imports with a linked and an in-place tablespace | 16, 17, 18 |
| Nested and repeated includes in `pg_hba.conf` and `pg_ident.conf`, with regular expressions | 16, 18 |
| Updates that reference two VM pages, with 4 shards and a stripe size of 1 | 18 |
| `redo_fuzz` (about 0.9 million inputs each) and `wal_fuzz` (at least 150,000), with sanitizers | 16, 17, 18 |
| The existing tests of branches, multixact ranges, standbys' SLRUs and the allowlist; on 18 also those of restores, `wal follow` and streamed imports | 16, 17, 18 |

The first, second and fourth rows had `wal_level = logical`, and `summarize_wal` where it exists.

**One defect, fixed.** A restore kept `synchronized_standby_slots` but has no slots, so logical decoding from a failover slot waited indefinitely. It now clears the setting.
Three tests and the fuzzers' seeds assumed version 15, and no longer do.

Both failures of the stock server occur without pagestore. The `tablespace` test expects `LOCATION ''` to be refused, and passes with `allow_in_place_tablespaces = off`.
The segmentation fault recurred for seed 18035 but not for the other two, whose sessions are concurrent. On all three versions, this sequence causes one with
`full_page_writes = off`: a checkpoint, insertions into a BRIN index, `DROP INDEX`, a crash.

Not tried: other minor versions, `file_copy_method = clone` (the build lacks it), and faults of the store under a compute.
