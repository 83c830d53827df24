# An import refused a healthy backup that an index build spanned

Found by the random SQL test; see [input-checks.md](../input-checks.md). Fixed.

## How it showed

One of 360 random workloads had a half-zero page without a record in the backup's WAL. The first fix covered only relations
that this WAL creates. A GiST build that waits on a lock across the backup, with one of its pages half zeroed, reproduces the
rest. The tearing itself is simulated.

## Cause

GIN, GiST and SP-GiST builds write pages without WAL, and log them all at their end.

## Fix

An invalid page is accepted if its file has valid index pages without an LSN, and none with an LSN from before the backup. It
is stored as a marker, so reads fail until a record replaces it. Accepting every half-zero page would also accept a zeroed
sector in a table.

## A page's first write

Unreleased work after 0.2.0 showed that the random workload had another cause. It takes its backups with `--wal-method=none`. Without WAL, a torn page was
accepted only with an LSN within the backup, but a page that is read during its first write has the zeros of the extension as its header.
Such a page now becomes a marker too. In a backup without WAL, a zeroed first sector therefore fails reads instead of the import.

## Tests

`tests/oracle/test_backup_verification.py`: `test_page_that_is_read_during_its_first_write_is_accepted_without_wal`.

`tests/oracle/test_import_input.py`: `test_backup_may_have_a_torn_page_of_an_index_build_that_spans_it`.

## Cost

Damage in an index that was built with `wal_level=minimal` and never changed gives a warning and failing reads instead of a
refusal.

A build whose only written page is torn was refused at first. A page without a header is now also accepted if its file has a page of zeros and no
initialized one (`test_only_written_page_of_an_index_build_may_be_torn` in `tests/oracle/test_incomplete_backups.py`, with a synthetic file).
