# A database is validated once, before it is readable

## Problem

Some defects of a base backup show only with its WAL: a tablespace or an SLRU segment may be missing because the WAL drops it, or because
it is lost. Release 0.2.1 let each reader make those checks at its own LSN, and each shard worker derived the readable LSNs from the control page.
The open bugs showed three consequences:

- Later WAL hid a loss. After `ALTER DATABASE ... SET TABLESPACE` and `DROP TABLESPACE`, `restore` [succeeded](bugs/bug-export-omits-missing-tablespace.md) with none of that database's files.
- Reads depended on the shards of two special pages. Prefetches, a fallback to the log's leader and a cache in the packed route still left five open outages.
- A late refusal was so costly that the import guessed, and refused valid backups ([tablespaces](bugs/bug-tablespace-check-needs-wal.md), [SLRUs](bugs/bug-slru-truncation-during-backup.md)).

## Options

Only the last was built; the others were rejected by argument.

| Who validates | Objection |
|---|---|
| The import, which then requires its WAL | Refuses backups with `--wal-method=none`, which are usual with an archive |
| `wal append` and `wal follow` | Both libraries would need the checks too. A `write` token cannot read pages, and would declare a database valid. A crash after the append needs another run, and an upgrade one command for each of 30,000 databases |
| The log's leader, with the result as a log entry | Needs no controller, but a log server would read from shards, and each manifest would need the result because the entry is released |
| The controller, with the result in the record and the route | The first read of an import needs a controller and etcd, as its creation did |

A record without a result is pending. So a new import, a crash, an upgrade and a recovery from an older backup of the record are one code path.

## Decisions

- **The checks read at the consistency point, and retention waits for them.** The first plan stopped there. But a standby's backup starts at its last restartpoint, so the move
  and the drop can precede the consistency point, and an earlier release's retention can have passed them. The validation therefore also requires a relation map for each row of `pg_database`.
  It does so only for a backup with a `tablespace_map`, since no other omits a tablespace.
- **A refusal covers the whole database.** A file copy carries absent pages into any tablespace. `export` still writes the stored files, because the source may be gone.
- **`wal follow` continues after a refusal.** As a synchronous standby it would block the source's commits by stopping, and its slot would fill the source's disk. It logs an error, and an alert fires.
- **Corrupt input is no result.** The state `blocked` is retried. Release 0.2.1 served a database whose control page was lost, without knowing of a period of minimal WAL.
- **Release 0.1.0 and minimal WAL.** A scan of the whole retained log would be one mechanism, but one day at 120 MB/s is 10 TB. So the versions of the control page cover the LSNs above
  the retention LSN, and only the unreleased log below it is scanned. [The earlier argument](bugs/bug-minimal-wal-in-old-images.md) that nothing can be done assumed that a refusal is final; an operator's confirmation ends it.
- **Release 0.1.0 and `wal_log_hints`.** The log's cursor always shows [that change](bugs/bug-upgrade-changes-page-lsn.md), so it is decidable. Correcting `pd_lsn` would need the whole log, a rebuild of every layer, and a second
  value for pages that have been served. Such a database waits for `database accept` instead, also if its log is complete.
- **The validation runs no scrub or audit.** They read a whole database, so an upgrade of 8 TB would take hours, and their findings are enforced for each page anyway.

## Cost

A read compares its LSN with the route; an append does nothing new. A validation takes one request to the log's leader, three page reads and one etcd write. A tar backup adds the pages of
`pg_tablespace` and `pg_database`, and one request for each row. The first read after the backup's WAL waits for that. A backup without WAL that lacks data is now refused at its consistency point, not by the import.

## What remains

Nothing validates the pages of an earlier release whose log is released, such as those of an abandoned timeline or of [a repair](bugs/bug-repair-narrows-drop-barrier.md); `docs/faults.md` states that.
A log that has [adopted a damaged timeline](bugs/bug-damaged-page-timeline.md) is readable, and still refuses later WAL.

## Independent test

By a model. Plain, gzip, lz4 and zstd backups with a tablespace, under inserts and DDL, with and without WAL, were accepted and restored the source's sum. So were backups of a standby after an SLRU
truncation. `database accept` survives `metadata recover`. A truncation after a standby's `minRecoveryPoint` causes [a refusal](bugs/bug-slru-truncation-after-min-recovery-point.md).
Left to the second test below: new kinds of incomplete backups, and an upgrade with a quarantine beyond `tests/compatibility/test_stored_state.py`. Verdicts on two decisions:

- **`wal_log_hints` of 0.1.0: the argument holds.** The served `pd_lsn` differs from stock recovery, and a correction would give one page two values at one LSN. A complete log does not change that. Opening
  such a database by itself would knowingly break the equality with recovery, so the operator must choose. `undecidable` here names that choice, not a missing fact.
- **The narrowed barrier: the argument holds.** It fails reads and gives no wrong page, and it needs retention to have passed the drop, so no log remains to correct it.
- **The other signs in step 7 of the upgrade to 0.2.1: the argument holds in part.** A missing tablespace is detected. Mixed histories need the source, and earlier restores, overlays and archives are outside the cluster;
  a scrub or audit finds none of these, so omitting them loses nothing there. But the assumption about released logs does not cover three signs. An import of an early release that was killed before its first chunk
  is `valid`, because no stored fact distinguishes it from a database without a backup. Findings that a rebuilt manifest has lost, and a wrong repair whose log is still retained, may be found by `audit`,
  which the migration does not run. These remain manual steps for a cluster that has run 0.2.0 or earlier.

The test also found a defect of `restore`, now fixed. A truncation of `pg_commit_ts` can pass the last logged next transaction ID. The restored checkpoint then took the oldest
timestamp's ID for a wrapped one, so `pg_xact_commit_timestamp` of an older row failed on the absent segment, where the standby returned NULL.

### Second test

By a model, on real processes with small databases.

- **Mount and compute.** Both exit with status 1 on a pending and on a refused import, and serve the pending one after its WAL. `compute --replace-writer` on a refused import does not fence its follower.
  Without a controller, a compute waits for the validation. Both start and commit on an import with SSL, archiving, synchronous standbys, preloaded libraries, `include_dir` and `data_directory`.
- **Upgrade.** Of 50 imports by 0.2.1, the 48 with WAL became `valid`, and the other 2 readable after their WAL. Three reads of each of the 48 were unchanged, also after a kill of all nodes. A quarantined page stayed refused.
- **Incomplete backups.** 26 kinds, each with and without WAL. With a manifest, the import refused all. **Without one, 13 kinds were restored**, after the import's warning:

| The backup without a manifest lacks | The restored server | Stock recovery |
|---|---|---|
| The link of a tablespace, and later WAL moves a database out of it and drops it (a variant of the next row) | Lacks that database, as with 0.2.1 | PANIC on the missing directory |
| The link of a tablespace, and later WAL inserts a row there | Returns 193 of 2,001 rows | The same |
| The end of a tablespace's archive, from a member boundary on, truncated or zeroed | Not started | Not tried |
| A database's directory or files, a relation map, an in-place tablespace or a table's file | Fails on access | Fails on access |
| A two-phase file; a table's end from the middle of a page on | Lacks the prepared transaction; returns 226 of 2,000 rows | The same |

So "no other omits a tablespace" under Decisions holds for `pg_basebackup`, but not for a later copy that skips symbolic links. The first row is the loss under Problem, for a plain backup.
The checks of `pg_tablespace` and `pg_database` do not run without a `tablespace_map`; in a tar backup they did refuse a missing database. This test changed no code.

The changed and deleted tests were compared with those of 0.2.1, by reading. They are as strict for the new rules, except that nothing replaces four assertions: the memory of an import with a large
server log, a link within the backup, a stored configuration file larger than one import chunk (2.5 MB became 88 kB), and whether a restore has `server.crt`.
Not tried: a mount or a compute on an `undecidable` or `blocked` database, and an upgrade under load.

**The first find is fixed for new imports.** The catalog checks ran only for a backup with a `tablespace_map`, and now also for one without a manifest
(`test_plain_backup_without_a_manifest_needs_every_tablespace_and_database`). Plain backups that an earlier release has imported get [a narrower check](bugs/bug-damaged-early-import-is-valid.md) by their readers.
A lost or shortened relation file leaves no evidence without a manifest, for stock recovery too.

**The cut tar archive is refused too.** libarchive accepts an end without the two zero blocks, and with `read_concatenated_archives` it skips zeros before a header. The reader now compares the bytes that each header
or the end has consumed with the format's sizes (`test_truncated_tar_archive.py`: cut, zeroed to the end, and one member zeroed, each also with gzip). Counting zeros in the decompressed stream would be more direct,
but the first pass could then no longer seek over 8 TB of relation data. A repacked archive with a blocking factor above 20 is refused as well, while a zeroed last member of at most one page passes if the archive's size is a multiple of 10,240 by chance.

### Review of the last two changes

By a model. Tar backups of versions 15 to 18 are still accepted: with `-R`, with fetched or streamed WAL, without a manifest, and with gzip, LZ4 or Zstandard on the client or the server
(the build of 16 has only gzip). `pg_basebackup` itself fails on `-R` with gzip on the server.

**Complete relation files as an assumption: the conclusion holds, but the premise is too strong.** The argument was that, without a manifest, a file that has lost its last pages or segments equals
a valid backup of a smaller table unless indexes are checked against heaps. That is true for heap pages that no `VACUUM` has marked and no retained WAL changes, so no check can be complete,
and the fault model must assume it. Three parts do leave evidence. This is by reasoning, and none of these checks is built:

| Loss | Evidence | Cost and certainty |
|---|---|---|
| The end of a vacuumed heap | A VM bit beyond the heap's size at the consistency point; a truncation clears those bits | Cheap and certain: the last VM pages of each table. It covers old data, whose loss is otherwise silent |
| A relation's first file | A live row of `pg_class` without a fork | A scan of `pg_class` with transaction statuses. The server already fails on access |
| A file's end from the middle of a page on | A partial page whose `pd_lsn` precedes the backup | Nearly free, but a crash on a full disk can leave such an orphaned file, so it justifies only a warning |

The FSM and `relpages` are no evidence, since both can exceed a valid heap after a crash. A gap before a later segment is already refused.

## A backup without a manifest needs a statement

No check of such a backup can be complete, so the fact is now an input: the import refuses it unless `--assume-complete` is given. The refusal comes after the other checks
of the backup's metadata, so that it does not recommend the option for a known defect. The option never overrides a manifest. `--initdb` and `--source` do not need it.

| Option | Verdict |
|---|---|
| A warning, as before | The loss stays silent in a script |
| Always refuse | Excludes snapshots and backup tools that use `pg_backup_start` and verify files in their own format |
| The three checks of the table above | Not built. They find only a part, so the statement is needed anyway, and with it they would only test the operator's word |

`test_backup_without_a_manifest_needs_a_statement_of_completeness` has a table that is cut to one page.

## Why three signs of 0.2.0 stay manual

By a model, from reading.

| Sign | Why no validation decides it |
|---|---|
| An import that was killed before its first chunk | The command had stored only an ordinary empty database; `starts_with_import` came with the fix. With later WAL, its record, log and layers equal those of a database that was meant to have only WAL, which is a documented use, and whose zero pages are right. The intention was never stored. Refusing both kinds would close correct databases at the upgrade. `restore`, `mount` and `compute` refuse both, because they have no control state |
| Findings of audits that a rebuilt manifest has lost | A finding needs a bug of the router or of redo, which the fault model excludes. No manifest records that it was rebuilt, so the validation would have to read the whole retained log of every database before its first read: 10 TB for a day at 120 MB/s. The released findings would stay lost |
| A repair from the log that has shortened a copied database | It needed retention to have passed the copy, so the source's versions are dropped. The repaired layer is a valid layer without a mark. A replay of the retained log starts from the stored pages, which are the wrong ones, and so agrees with them. Only the source differs, and only the server's own log names the event |

So the first and the third have no evidence in the cluster, and the second has some only at a cost that the upgrade cannot impose on every database. The earlier guess that `audit` may find the third holds only
if the copy's record and the source's whole history are still in the log.

**Second reading, by a model.** The argument holds for the first and the third sign, and does not show that the second is undecidable.

- The first has a cheap necessary condition: `first_readable_lsn` is 0/0 in `database show`. Only the operator knows whether that database was meant to be an import.
- The third has no sign in the cluster once the source's versions are dropped.
- The second is a choice of cost. The fault model does not exclude it: it lists a replay error against which the log has evidence. `audit` decides it for the retained log, and could run after the first read.
  So it remains a manual step of the upgrade, and an operator who omits it can be served a page that 0.2.0 had quarantined.

## Independent test of the manifest's requirement

By a model, with plain and tar backups, each with and without `--assume-complete`. A manifest that is empty, cut, converted to CRLF or a directory is refused in both cases. One that is renamed to `backup_manifest.tmp`
or `.gz`, or is a dangling link, is refused without the option. A manifest inside `base.tar`, where `pg_basebackup -D -` puts it, needs no option. No defect was found.
