# A size in a user's tablespace of a complete import needs another shard

Found by an independent test of these fixes, by a model. It is a regression of [the refusal of missing tablespaces](bug-export-omits-missing-tablespace.md#second-fix),
which records it as a cost.

## How it shows

A database is imported with `--source`, which never stores a tablespace check. A shard server has served a page of a table in a user's tablespace. The controller
and another shard server then fail. The page is still served, but the table's size fails with `needs the list of the tablespaces that the base backup lacks`,
although the surviving shard owns it. Before that fix, and in `pg_default`, the size is served.

## Cause

`ReadableRange::find_missing_tablespaces` reads the page `0/10/10` only at the first size, map page or absent page. The range lookup, which has already
succeeded, does not read it, and there is no fallback as [for the control page](bug-reads-need-control-page-shard.md).

## Partial fix

After the range lookup, which a first read or a warm replica starts, the worker reads that page in the background. No other read waits for it.

## What remains

A worker whose prefetch has not succeeded needs that shard for a size, map page or absent page of a user's tablespace. That is so if the shard was already down at
the worker's first read. If the page is lost for good, those reads and all listings of forks fail on such workers.

Serving them without the page would return absent pages for a tablespace that the backup lacks. Neither the log nor the control page records whether the import
has stored the check; that needs a new format, which stored imports would lack.

## Test and cost

`tests/faults/test_tablespace_read_needs_other_shard.py`. The case without an earlier read is expected to fail. Each worker reads one more page for each imported database.

## Fix in 0.3.0

[The validation](../database-validation.md) stores its result in the route, so no read makes this lookup. The test passes.
