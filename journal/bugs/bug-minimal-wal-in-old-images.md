# A `wal_level=minimal` period in a database of 0.1.0 can leave no trace

Found by a model while it added the checks of the input.

## How it showed

0.1.0 accepted the change to `wal_level=minimal`. After 600 checkpoints and a pass of its retention, this release serves a
table of 100,000 rows from that period with 0 blocks. Without the checkpoints the read is refused, because the control page
has no image yet.

## Cause

An image of the control page by 0.1.0 has only the present `wal_level`, and retention drops the versions before it.

## Fix

None is possible once the log is released: the control page and the retained log are those of a healthy database, and a table
that was filled without WAL looks like an empty one. Refusing every database of 0.1.0 whose log has been released would make
the healthy ones unreadable. Only the source knows, so the operator must import such a database again.

An experiment checked this argument. Two copies of one server continued one backup. One restarted with `wal_level=minimal` and ran
`CREATE TABLE AS` with 100,000 rows. The other kept `replica`, and ran it with no row. The restores of 0.1.0 had the same 965 files, with equal
bytes apart from `pd_lsn` and the new checkpoint and timeline history; `pg_controldata` differed only in times. So a check of the content that
refuses the first refuses the second. Some damaged databases have traces, such as an empty index, but none need have any.

## Tests

`tests/compatibility/test_minimal_wal.py` is expected to fail. [input-checks.md](../input-checks.md) describes the detection
while the record is retained.

## Cost

None.

## Fix in 0.3.0

[The validation](../database-validation.md) searches the unreleased log too, and otherwise serves nothing until an operator accepts the database. The test passes.
