# One page had two values of `pd_lsn` after the upgrade from 0.1.0

Found by an independent test of the upgrade, by a model. The page now has one value, but that is not the value of stock
recovery.

## How it showed

A source turned `wal_log_hints` on after its base backup, and 0.1.0 stored that WAL. After the upgrade, a database that had
flushed it returned `pd_lsn` 0/81AA70, and one that ingested it again changed to 0/818A18. `audit` quarantined the healthy
page.

## Cause

0.1.0 turned hint logging on at the `PARAMETER_CHANGE` record. 0.2.0 keeps the backup's setting, as stock recovery does. Each
log entry stores its start cursor, so only the rest of the entry with that record is replayed differently.

## Fix

A database keeps the value that 0.1.0 served. The log recognizes such an entry, because the stored cursor after it has hint
logging on, and returns it with `HintLogging::kOffUntilParameterChange`. Shards, repair, `audit` and `verify` all read
through that path.

The test that found the bug expected the value of a new import instead. That would change a page across the upgrade, and
cannot be done for the images that 0.1.0 has materialized. A piece also does not tell whether its flag came from the backup
or from the record. Returning to the rule of 0.1.0 for all databases would move the same bug to those of 0.2.0.

## Why the rest cannot be fixed

A page can have one value at an LSN, or get the value of stock recovery, but not both: 0.1.0 has already served the other one. One source
vacuumed a table before it turned `wal_log_hints` on, and another after that. `pd_lsn` of their pages at one LSN:

| | Vacuumed before | Vacuumed after |
|---|---|---|
| The source | 0/30195F0 | 0/301FB58 |
| Release 0.1.0 | 0/30195F0 | 0/301FB58 |
| Stock recovery with the backup's `wal_log_hints = off` | 0/30195F0 | 0/301DB00 |
| Stock recovery with `wal_log_hints = on` | 0/301B7E0 | 0/301FB58 |

Even one change at the upgrade would not do. Shards could ignore the flag of stored pieces if the imported `pg_control` has hint logging off,
which would pass the original test. But `Heap2/VISIBLE` overwrites `pd_lsn`, so an image by 0.1.0 no longer has the earlier value, and retention
has dropped the records that had it. Such images would stay as they are, and where their records remain, replicas and `audit` would disagree
with them. That is the original bug again, so this was not built. The served value is the source's own, and a new import gives the other.

## Tests

`tests/compatibility/test_hint_logging.py` opens a cluster that 0.1.0 has written, with a flushed, an unflushed and an
archived database. `src/log/legacy_hint_logging_test.cc`.

## Cost

In such a database, `pd_lsn` of a heap page that becomes all-visible is that of the source, not that of a recovery with the
backup's setting, until it is imported again. If 0.2.0 has ingested that one entry again and flushed it, its layers have the
other value, which `audit` reports and rewrites. `verify` and `audit` of 0.2.0 cannot decode the entry. The last entry of
each read from the archive is decoded once more.

## Fix in 0.3.0

[The validation](../database-validation.md) recognizes such a database, and serves nothing until an operator accepts it.
