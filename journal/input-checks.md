# Refusing what PostgreSQL refuses

## Problem

Version 0.1.0 turned missing or damaged input into valid-looking data, and every command exited with status 0: a table of
0 rows after `wal_level=minimal`, `balance=9000000` under a fresh checksum, a `pg_xact` segment of zeros, zeros for
`pg_class` below the backup. The store reads an absent page as zeros and a restore computes new checksums, so it removed
the very evidence on which PostgreSQL relies. The rule now: where stock PostgreSQL refuses, pagestore refuses and names
the cause. The tables come from the `FATAL` and `PANIC` reports of REL_15_STABLE and from `pg_verifybackup`.

Rejected options were rejected by reasoning, unless a result is given.

## Decisions

**Invalid pages.** The first plan was the rule of `pg_basebackup`: check only pages whose `pd_lsn` is below the backup's
start. It is wrong in both directions. Damage to `pd_lsn` itself escapes it, and a torn page can have its old header. The
exact rule is that of recovery: an invalid page is harmless if a record replaces it first.

| Option | Result |
|---|---|
| Refuse every invalid page | Refuses healthy backups of busy servers |
| Omit the page | It reads as zeros unless a delta follows |
| Scan the backup's WAL for images | Exact, but `--wal-method=none` leaves no WAL |
| Store a marker with the highest `pd_lsn` | Redo skips it, an image replaces it, and a read of it fails. Exact, but late |

The import does the last two, and without WAL also refuses a page whose `pd_lsn` is outside the backup. The second scan
runs only if there is an invalid page. Map pages become zeros, as PostgreSQL reads them. For databases that 0.1.0 imported, a
restore keeps the stored checksum of every page that no record has changed.

**Missing SLRU segments.** Requiring every segment from the oldest ID refuses clusters that stock runs, such as those after
`pg_resetwal`, and prevents a salvage. So the restore leaves a missing part missing, which also covers stored databases. That
fails for the pages that were in use at the backup's start: the next commit makes them present again. The import requires
those. Eight damaged backups, each against stock recovery:

| Damage | Stock | pagestore |
|---|---|---|
| An old segment of offsets, members or commit timestamps is missing or empty (4) | The query fails | The query fails, with the same file name |
| The current segment of `pg_xact`, offsets or members is missing or short (3) | Recovery fails | The import fails |
| The current segment of commit timestamps is missing | Recreates it as zeros | The import fails |

The first version of that check skipped the first three IDs of every page, because a wraparound skips three transaction IDs.
So it accepted a missing offsets segment of any cluster with fewer than three multixacts, on which stock recovery fails.

**Who knows the consistency point.**

| Option | Why not |
|---|---|
| The command line, as `export` did | Other clients get zeros |
| The route's retention LSN | Releases the log below it, and can exceed the commit LSN |
| A new field in the route or the log's cursor | New stored formats; stored databases lack it; a backup without a manifest learns it only from the WAL |
| Only the control page | Every database, with or without a backup, would depend on one shard |
| Only the log's leader | A restarted shard server could not answer while the log has no leader |

A worker asks the leader once for each database, and reads the control page if there is a backup or no answer within 200 ms.
A read then costs three comparisons. Replay's own reads, and the auditor's, set `skips_range_check`. The peer's identity cannot
replace that flag, because every peer of a plaintext cluster is trusted.

**`wal_level=minimal`.** The check is in the chunker and the log's leader, not in the decoder, which must still read stored logs.
For those, redo of the control page remembers the first such change. Wrong guess: that this is enough. 0.1.0 stored an image
of that page every 256 changes, without the new field; a log with 3,000 multixacts had such images. The lookup therefore walks
back through up to 512 retained images; with that log, `restore` was refused after 0.08 s on a loaded machine. A change that
retention has replaced by an image of 0.1.0 leaves no trace.

**A live `pg_wal`.** The flush LSN is only in the server's memory, and `pg_control` lags by a checkpoint. Refusing a directory
that is in use would break a documented use. `wal append` instead syncs each segment after each read and before it sends the
bytes, so the source's own crash recovery finds every record that the log has.

**Multixact offsets.** Stock redo remembers which page it has initialized early. A change here depends on its record alone, so
zeroing keeps the first entry. Telling a stale entry from a fresh one inside the page fails: with two members in each
multixact, offsets nearly repeat after a wraparound of IDs. The restore compares the entry with its neighbors instead.

**Commit timestamps.** After a crash with tracking off, the source's checkpoint states the range of an older one. Stock redo
ignores that field, and now this redo does too.

**Subscriptions.** A restored copy would consume the slots of its source's subscriptions, and the source would miss those
changes. Stock recovery does the same, but a restore usually runs beside its source, so its workers are off.

## Stock recovery

| Source | Report | pagestore |
|---|---|---|
| `xlog.c` | Control file: unreadable, wrong CRC, version, alignment, block or segment size, invalid state | Import fails |
| | Other compile-time options (`NAMEDATALEN`, TOAST size, ...) | No effect on redo; kept, so the restored server refuses |
| | Invalid checkpoint location in the control file | Not used: `backup_label` gives the start |
| | `wal_level=minimal` in the control file; in a record | Import fails; the log ends before the record |
| | WAL ends before the end of the backup, or before the consistency point | Every read fails |
| | Online backup was canceled | No `BACKUP_END` follows, so every read fails |
| | Unexpected timeline in a checkpoint or end-of-recovery record | The log ends before the record |
| | `pg_wal` is missing | Not needed; the restore creates it |
| `xlogrecovery.c` | Invalid `backup_label`; its two timelines differ; from a standby, but the control file is not | Import fails |
| | No checkpoint record, or a wrong redo LSN in it | Import fails if the backup has its WAL. Otherwise replay starts at the label's start and needs no checkpoint |
| | Invalid next transaction ID in that checkpoint | Not checked: no server writes one, and it has a CRC |
| | Timeline is not a descendant, does not contain the consistency point, or does not exist | Append fails, or the reads below that point do |
| | Stop point before the consistency point; target not reached | Read fails |
| | `tablespace_map` names a missing link | Import fails |
| | `recovery.conf` exists | Kept, so the restored server refuses |
| | Mismatching overwritten LSN | Not checked: the link to the previous record and the CRCs already fix the stream |
| | Inconsistent page under `wal_consistency_checking` | The page is quarantined |
| | Insufficient parameter settings | Concerns hot standby; the restore writes the logged values |
| `xlogreader.c` | Magic, flags, address, identity, length, link, CRC, continuation, timeline order, block headers | The log ends before the record |
| `xlogutils.c` | WAL references an invalid page | A read of the page fails. With a base backup, every reference extends its fork, so that a restore reads the page |
| `bufmgr.c`, `bufpage.c` | Invalid page: checksum, header, or nonzero without a header | Import or read fails |
| `md.c` | A segment is missing or short before a later one | Import fails, unless the backup's WAL explains it or, without that WAL, the manifest agrees |
| `slru.c`, `clog.c`, `multixact.c`, `commit_ts.c` | A segment is missing or short | See above |
| `twophase.c` | State file: size, magic, CRC | Import fails. 0.1.0 gave it a new CRC |
| | More prepared transactions than allowed | The restore writes the logged limit |
| `origin.c` | Checkpoint file: magic, size, CRC | Import fails |
| `relmapper.c` | File: magic, size, CRC; record: size | Stored and restored unchanged, so the restored server refuses |
| `timeline.c` | Syntax or order of a history file | Append fails |
| `dbcommands.c`, `tablespace.c` | Missing or invalid directory | Keys need no directory |
| Every `*_redo` | Unknown record type; impossible change of a page | The log ends before the record; a read of the page fails |
| `slot.c` | Damaged slot | Slots are not restored |

## pg_verifybackup

| Check | pagestore |
|---|---|
| Manifest syntax, version, required fields, encoded and duplicate paths, algorithm, `Manifest-Checksum` | Import fails. Unknown fields are ignored |
| Missing, extra or non-regular file; size; CRC-32C or SHA-2 | Import fails. It ignores the same five names, and only logs a difference in `*.conf`, which users edit |
| The WAL of `WAL-Ranges` parses | Import fails, also if the range does not start where `backup_label` does. With an empty `pg_wal`, the appends check it |
| No manifest | Accepted with a warning, as stock recovery does. All checks of the table above apply |

**The scan for images refused a healthy backup,** once in 360 seeds of the random SQL test: a page whose first half was zeros had no record in the backup's WAL.
The backup was not kept. I infer an index build, which writes pages before it logs them. Pages of a relation that the backup's WAL creates now become
markers. A build that starts before the backup's checkpoint and outlasts the backup needed [another rule](bugs/bug-torn-page-of-index-build.md).
