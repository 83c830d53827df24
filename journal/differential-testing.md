# Differential testing against stock recovery

## Problem

The cluster and the reference replayer share the decoder and the redo functions, so `verify` cannot find an error in
either. The expected pages must come from a program that this project did not write.

## Choice of the oracle

| Candidate | Decision |
|---|---|
| The primary's own files | Not used. They have hint bits, command IDs and free space maps that the WAL does not determine, so the masks would hide real errors. |
| `wal_consistency_checking` images | A second check, inside `verify`. They cover only referenced blocks, so no implicit map update, size or drop. |
| Stock recovery from the same base backup, in one step for each LSN | Chosen. It needs only the four masks of docs/postgresql.md. |

With checksums or `wal_log_hints`, stock recovery discards free space map updates at buffer eviction. Masking that fork
would leave the hardest part of the router unchecked. The tests instead run a second recovery with both turned off, and
take the maps from it. `pg_checksums` cannot turn checksums off in a base backup, which is not a cleanly shut down
cluster, so the harness rewrites that field of `pg_control` and its CRC.

The comparer is stricter than the masks require in two places: the lengths of map forks must be equal, and BRIN range map
pages are not masked between `pd_lower` and `pd_upper`, where their content is.

## Results

PostgreSQL 15.20. Every run splits a shard during each append.

| Run | Result |
|---|---|
| The SQL workloads in 7 configurations, 4 LSNs each | No difference. Every page-changing record type occurs. |
| Random workload, seeds 1 to 200, up to 3 LSNs each (commit 386cd81) | No difference; 798 s with 5 workers |
| Random workload, seeds 201 to 400 (commit 0c9debe) | No difference; 581 s with 10 workers |
| Random workload during a throttled base backup with 1 MB of shared buffers, seeds 1 to 12 | No difference |
| Random workload with a retention of 0 s, then a crash of every node, seeds 1 to 30 | No difference |
| PostgreSQL's regression SQL with `wal_consistency_checking=all` and LZ4; 8 shards, stripe size 7, 4 LSNs | No difference in 3.9 GB of WAL, 1,994,107 page-changing records of 74 types and 2,131,576 verification images |
| The same SQL with `full_page_writes=off`; 64 shards, stripe size 1, 4 LSNs | No difference in 1,999,582 such records |

The regression SQL came from an August 2026 snapshot of the 15 branch, and ran from outside the repository with
`pg_regress`. The output of 3 of its 217 scripts (`tablespace`, `rules`, `alter_table`) differed from the expected text:
the first because the harness allows in-place tablespaces, the second in how this release prints rules. The third was
not examined. Their WAL was replayed like the rest.

No run found a wrong page or size. That was unexpected enough to need evidence that the test can fail: the comparer
reports one flipped bit in `pd_lsn`, `pd_flags`, a tuple, each map and a BRIN range map page, and a router that drops
visibility map clears fails both the comparison and `verify`.

## Bugs found

**A record of 100 MB was never acknowledged.** The leader's metrics showed the same 105 MB accepted by each log server in
turn. Handling the entry blocked the leader's event loop for longer than the 300 ms suspicion timeout, the controller
appointed another leader, and the writer sent the record there.

| Change | Effect, at a load average of 35 to 40 on 32 cores |
|---|---|
| None | Failed after 30 s in both test runs |
| Huge pages for byte arrays of 16 MiB and more | Appended in 1.0, 1.0 and 5.5 s; the last run had one failover |
| Also five times the suspicion timeout, for 10 s, for a server that answered after a short silence | Ends the cycle after at most one failover for each server, unless a stall exceeds 1.5 s. Not measured alone. |

The entry is still copied on the event loop, so such a record delays the other databases of that worker.

**Errors of the harness itself.**

- `pg_waldump` takes the segment size from an arbitrary file of the directory, and fails on a preallocated one. It now
  gets explicit file names. A random LSN in the padding after a segment switch has no record either, and is drawn again.
- One truncation of a 1 GB table stopped 1,400 pages early. The likely cause is a page that `VACUUM` skipped while the
  background writer had it pinned; the failure has not recurred since that writer was turned off.

## Decisions in the commands

- **End of the WAL or gap.** An archive normally ends within a record, so that cannot be an error. The reader looks for a
  written page after the first unreadable one, and refuses only if there is one. A complete last record with a wrong
  CRC is refused, although a crash can leave one, because it cannot be told from corruption.
- **LSNs just past the end of the log.** `pg_current_wal_insert_lsn()` can point after a page header, and
  `pg_switch_wal()` returns the end of a record whose LSN here is the next segment. `export` and `verify` accept an LSN
  up to one record header beyond the log, since no record that short changes a page.
- **Memory of `verify`.** A pass cannot be sized from the forks at the final LSN, because dropped relations are not among
  them. The replayer instead discards the highest relation numbers whenever it exceeds the limit, and the next pass
  starts there. Database copies keep relation numbers, so passes are independent.

## Speed

docs/postgresql.md has the rates of the commands on an idle machine with one disk. During `wal append` the command uses a
fifth of a core, and the log leader is the busiest process. Two things there are unexplained:

- `export` falls from 214 MB/s at 0.5 GB to 109 MB/s at 2 GB. The candidates are reads that miss the shard servers'
  caches, and the final sync of the file system. Neither has been measured alone.
- `verify` peaks at 3.7 GB for a database of 2 GB, which is mostly one table.

An earlier series, with all files in tmpfs and a load average of 34 to 48, shows no such fall up to 1 GB. In its largest
runs a server reached 1,249 to 1,492 MiB with `--memory-mib 1024`; on the idle machine the most was 1,052 MiB.

| Command | Input, MB | MB/s | Peak memory of the command, MiB |
|---|---|---|---|
| `database create` | 71 | 174 (141 to 189) | 57 |
| | 180 | 170 (167 to 177) | 59 |
| | 494 | 237 (182 to 329) | 64 |
| `wal append` | 160 | 144 (125 to 149) | 78 |
| | 493 | 147 (144 to 155) | 76 |
| | 1,444 | 139 (136 to 168) | 90 |
| `export` | 117 | 233 (199 to 244) | 100 |
| | 337 | 246 (213 to 289) | 103 |
| | 964 | 257 (141 to 283) | 105 |
| `verify --memory-mib 1024` | 230 | 224 (179 to 300) | 192 |
| | 673 | 176 (176 to 193) | 459 |
| | 1,938 | 252 (127 to 259) | 1,215 |

Mean latency of `pgbench -N` in ms with a synchronous standby, alternating runs of 3 s at a load average of 85:

| Standby | 1 client | 8 clients |
|---|---|---|
| `wal follow`, three log servers | 3.3, 3.9, 3.6 | 6.7, 5.5, 6.4 |
| `pg_receivewal --synchronous`, same disk | 2.8, 3.9, 2.8 | 6.7, 6.3, 5.6 |
