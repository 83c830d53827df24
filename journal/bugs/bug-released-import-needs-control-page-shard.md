# The first read of a released import needs the shard of the control page

It remains from [a fixed bug](bug-reads-need-control-page-shard.md), which an independent test of the core, by a model, found.

## How it shows

Release 0.2.0 or earlier has appended the WAL of a database's base backup. A shard server has not read that database since it started or received the shard, and the
control page's shard has no running replica. All reads of the database on that server fail with `unavailable` until that shard returns or fails over.

## Cause

The log has no `backup_end_lsn`, so its leader cannot show that it is free of a change to `wal_level=minimal`. Only the control page can.

## Options

Store a final readable range in the log or in each manifest. Both change a format, and neither has been tried. Trusting the leader's consistency point would serve
wrong pages of a log that 0.1.0 accepted.

## Test

`tests/compatibility/test_released_range_lookup.py` is expected to fail.

## Fix in 0.3.0

[The validation](../database-validation.md) stores its result in the route, so no read makes this lookup. The test passes.
