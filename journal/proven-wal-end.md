# The end and the timeline of WAL are proven or stated

## Problem

`wal append` and both libraries inferred the end of the WAL from its bytes. Independent tests kept finding inputs for which that was wrong, and each fix added a heuristic.
Three pairs of inputs have the same bytes and need opposite results, so no heuristic can be right:

| Bytes | Harmless cause | Harmful cause |
|---|---|---|
| A last page with its own LSN and a lower timeline | A promotion has recycled the segment | [One flipped bit](bugs/bug-damaged-timeline-taken-as-torn-tail.md): commits are omitted |
| Valid, linked records in a standby's last page | They were received | [They are of an abandoned timeline](bugs/bug-append-takes-abandoned-records.md), and enter the log permanently |
| A first page with timeline 3 | The source is on timeline 3 | [One flipped bit](bugs/bug-damaged-timeline-of-first-record.md): the log refuses the intact WAL afterwards |

A promotion during the command also renamed the last segment to `.partial`. The missing file counted as the end, and the command exited with status 0 without a commit.

## Options

| Option | Result |
|---|---|
| More heuristics | Seven bugs stayed open, and three of them were false errors |
| Always require an exact LSN and a timeline | Closes them all, but breaks every call, including those whose input proves its end. An archive has no server to ask |
| Accept proofs from adjacent files; otherwise require a statement | Chosen |

`ProvenWalReader` takes the end from `--until-lsn`, from `--complete-segments`, or from a file that names it: `pg_control` after a clean shutdown, `backup_manifest`, or the marker of
`bench --write-wal`. Content after a named end refutes it, since users copy segments into such directories. Anything but valid WAL before the end is an error, whatever it looks like.
That replaced the search for `standby.signal`, the search for abandoned pages, the scan of recycled bytes for links, `WalTailChecker`, Python's `check_unused`, and the torn tail with exit status 0.

Without an end, only proven records are appended, because no record can be removed from a log. WAL is written in order, so everything before the last written page is final.
That page is found before any record is read: a page that is written later says nothing about bytes that were read earlier.

## Wrong guesses

- **A record must end at `--until-lsn`.** A WAL writer flushes up to a page boundary, so the recommended `pg_current_wal_flush_lsn()` can lie within a record, as can the end of a segment.
  Both are accepted if every continuation header agrees. For a record that starts in the last page, the CRC must not fit a shorter size; that check runs once, at the end.
  Exactness is required only in the last page of a timeline above 1 that is not known to be a primary's.
- **Any LSN 24 bytes after a record is exact,** because `pg_switch_wal()` returns such an LSN. The test with an end that is 1,024 bytes too high hit that offset, and took nine abandoned commits.
  The next record must now have the size of a switch.
- **The libraries need to accept only zeros after the WAL.** Even a new server has recycled the segments of `initdb`, so the documented call failed on an ordinary primary.
  On timeline 1 they therefore accept a whole record, zeros to the end of its page, and then pages with lower LSNs. No flipped bit produces that, and no abandoned timeline exists.
  Input whose last WAL was replaced by zeros equals shorter input, which a stream must accept; only `end_lsn` detects it.
- **An end within the log needs no check.** A former primary that accepted commits after a promotion can end below the log's end. The log stores no timeline history,
  so the command finds the entry at that LSN by binary search. Storing the history would also cover released entries, but changes the log's state for a case in which nothing is appended.
- **Every timeline off the newest history is ambiguous.** A second recovery to the same point lists the first attempt in its history file, with an empty range. Only unlisted timelines count.

A marker with content was rejected, because `cat DIR/*` is a valid stream for the libraries. Ending a busy server's backup at `End-LSN` with status 0 was rejected,
because the records that `pg_basebackup` streams after that LSN cannot be told from added segments.

## Remaining assumption

A stated end is true. The primary's LSN, used for the directory of a lagging, rewound standby, can coincide with the end of an abandoned record in its last page. Stock recovery replays those records too.

## Cost

Nothing runs on a server's commit or read path. A run reads the first header of each recycled segment and every page header of the last written one: 2,048 reads for 16 MiB.
A library call that ends within the first page of a record parses up to 8,144 candidate sizes; one that ends with a whole record parses none.
Callers must now state the end for running servers and archives, and in the libraries for unfinished segments after a promotion or with a torn record.

## Tests

`src/wal_source/segment_reader_test.cc`, `tests/oracle/test_wal_end.py`, `tests/oracle/test_append_during_promotion.py`, and those of the linked bugs.

## Independent test

By a model, with stock servers and new inputs.

| Find | Fix |
|---|---|
| A source that had diverged on the log's own timeline, and ended below the log's end, got exit status 0 although the log lacked its commits. A backup that is started without `recovery.signal` is such a source. Only timeline numbers were compared | The command compares the CRCs of the log's entry at the source's last nonzero byte. The stated end would not do, since it can be in the padding of a segment switch. Costs one binary search of the log, only when the source is behind it |
| After a failover to timeline 2, a recovery to an earlier point archived `00000003.history` and no segment. `--complete-segments` ended at that point with exit status 0, without timeline 2 | Siblings were compared only up to the end, which the selected timeline itself had determined. Only `--until-lsn` now limits that comparison |
| The advised `flush_lsn` is NULL for `pg_receivewal` with default options | `write_lsn`; the command syncs what it reads |
| For a busy server's backup and for `pg_receivewal`, the first advice was `--complete-segments`, which then failed | The error has the backup's `End-LSN`, and omits that option after a `.partial` segment |
| A history file with a byte order mark had an "invalid line" | It is read |
| `cut_wal_chunks` without `timeline` failed above timeline 1, also for callers who only cut WAL | `Writer.append` makes those refusals: of an empty log's timeline, as in C++, and of unproven records before zero pages |

Nothing broke for a copied data directory, a copied `pg_wal`, a cascading standby, `pg_receivewal` across a promotion, or backups of a busy primary and standby.
Of 466 flipped bits, zeroed tails and truncations in a promoted server's last segment (clean shutdown, archive, `--until-lsn`), 18 got exit status 0, each with the whole WAL.
A first version of that test proved nothing: after one harmless flip the log was complete, and every later run succeeded. Each success now gets a new database.

These cases stay undecided:

- A source behind the log, on its timeline, gets only a warning if that part of the log is released or the token lacks `read`. An error would fail every
  periodic append of an archive beside a follower. Nothing is appended either way.
- The archive of a test restore equals that of a real point-in-time recovery: timeline 1 continues after the switch. The command follows the newest, as stock recovery does.

Not tried: power loss of a source, network file systems. Tests: `tests/oracle/test_append_behind_log.py`, `test_wal_end.py`, `tests/clients/test_damaged_page_timeline.py`.
