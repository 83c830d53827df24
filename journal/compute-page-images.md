# Full-page images only while something needs them

**Problem.** An update of 47,000 scattered rows wrote 223 MB of WAL with images and 5 MB without. It ran at 0.2 times the speed of stock PostgreSQL with a synchronous standby, and at 1.6 to 2.4 times without them:
the images saturated the cluster's CPUs. `wal_compression = lz4` gave 0.41. They had been turned on because [a stock standby returned wrong rows](bugs/bug-torn-page-on-stock-standby.md), and as evidence against replay bugs.

## Result

`python3 -m bench.compute_speed`, PostgreSQL 18, on 4 CPUs of a loaded machine, so only the bytes are reliable. The first column is from an earlier hour, and has cached temporary files and the larger ring.

| `--workload statements --scale 10` | With images | Without | Stock with a standby |
|---|---|---|---|
| Scattered update: WAL, MB | 100.7 | 1.8 | 100.7 |
| The same, s | 0.89; 1.02; 0.82 | 0.12; 0.14 | 0.43; 0.59 |
| `VACUUM` after a restart: WAL, MB | 137.9 | 2.2 | 137.9 |
| The same, s | 0.93; 2.56; 1.58 | 0.50; 0.60 | 0.41; 0.67 |

The second column also has [hints](compute-page-patches.md), which affect `VACUUM` but not the update, whose table has been vacuumed. Single runs of 3 s with `--workload transactions --scale 15`, in the same order of columns, gave
1,115, 1,731 and 949 transactions a second for `tpcb-like` with 32 clients, and 449, 275 and 183 with one. That is too noisy for a ratio.
[On an idle machine](first-timed-runs-of-version-9.md#compute), 32 clients reached 0.67 to 0.73 times the rate of stock PostgreSQL with a standby, against 0.45 to 0.55 in release 0.4.0. A base backup took 0.5 s longer.

## Stock servers

Every stock server that replays a compute's WAL descends from a base backup, and PostgreSQL forces images during one. So it suffices that images are on when a backup ends, and stay on while any descendant can still get the next byte.

| Question | Option | Result |
|---|---|---|
| When do images start? | When a client connects to `wal serve`, which refuses earlier WAL | Breaks the manual's recipe: the WAL between the backup and the standby's start would lack them |
| | At the record `BACKUP_END` | Too late: PostgreSQL has stopped forcing them by then |
| | **At the first read-only opening of a shared catalog,** which waits | Covers `pg_basebackup` and any tool that copies files. A physical client also starts them |
| When are they in effect? | When the WAL has `FPW_CHANGE` | An idle server flushes it only with the background writer's next record |
| | **When the checkpointer opens the settings file for a second reload** | It has applied the first by then |
| How is a client of `wal serve` seen? | A new request to the log | Release 0.4.0 of that command would not send it |
| | **Its retention lease** | No new message. One request to the controller in 30 s, unless the server is idle without clients |
| When do they end? | Never | Safe, but no upgraded database would gain |
| | A timer | A client that returns later, while the log still has its WAL, would be unprotected |
| | **When the log has released the last LSN at which a client was seen** | Such a client gets an error anyway. A start, or a gap in the polls, counts as a client |

The log stores one fact: that the previous writer knew of no client. `--initdb` and a new timeline establish it. Any other writer, such as a compute of release 0.4.0, voids it, so an upgrade or a rollback needs no operator.

**A departure from the first plan:** a new `pg_receivewal` gets the WAL of its first segment from before the change, and no error. No base backup precedes that WAL, so no server can replay it.

**Wrong guesses.** The process title was to tell logical senders from physical ones, but has the database only since PostgreSQL 16. A logical sender now shows itself by opening its database.
A database from `--initdb` was expected to start a timeline, and does not, so the first version kept images on for it.

**Costs.** The first `pg_basebackup` of a replica fails with PostgreSQL's error until the primary has checkpointed with images. A compute that restarts more often than the retention window keeps images on after one backup.

## Evidence against replay bugs

A shard compares an image with its replayed page. Without images, the primary compares the pages that it writes. [The earlier objections](compute-eviction.md#findings-from-the-comparison-not-built) have these answers:

- **One version.** Only a page from a whole write counts, and only if its bytes are the same after a writeback of the file. It must also differ under the masks that the shards use for hint images. The report is an event of level `error`, so every test of a compute checks for false ones. One did report a B-tree metapage whose magic number the test had zeroed and redo had restored, so metapages are exempt.
- **The right to report.** A `write` token may append a finding. It could already cause one, with a contradicting image.
- **An exit.** The compute keeps its page whole, turns images on for two checkpoints, and appends the page at a clean stop. The first version lost pages there twice: a residual's base was quarantined during the stop, and a reported page that was written again was not listed.

Planted bugs that are detected, from `python3 -m pytest -rP tests/oracle/test_evidence.py -k nine_tenths`, which requires 90% of the first figure. PostgreSQL 15, one run; with images, and without them but with the comparison:

| Log | Skipped delta | Doubled delta | Wrong byte |
|---|---|---|---|
| pgbench | 77%; 81% | 98%; 100% | 47%; 88% |
| pgbench, checksums | 81%; 80% | 98%; 100% | 59%; 88% |
| SQL workloads | 72%; 77% | 90%; 90% | 2%; 33% |
| SQL workloads, checksums | 71%; 77% | 89%; 90% | 2%; 32% |

The tool *models* the comparison: it assumes that each page of a checkpoint is compared, and leaves out the one interval in 20 with images. A compute compares 1,280 pages a second besides those that it evicts, so above that rate it samples.
A fixed sample was rejected: images find about half of the wrong bytes, so it would need over half of the pages.

**Left.** After a kill, a reported page that had no image yet is unreadable, where it was silently wrong before. A restart at each finding would close that window, and end all sessions.
