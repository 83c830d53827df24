# Redo of index records

## Problem

Eight resource managers have 58 record types that change pages. Stock recovery applies a record to
all its pages at once; a shard has one page and one block change. The result must equal that of
stock recovery, and no record may crash a server that hosts other databases.

## Structure

| Option | Outcome |
|---|---|
| Call PostgreSQL's redo in a sandboxed process | Not built. It trusts its input, so one bad record ends the process, and each read pays for a round trip to it. |
| A `switch` on the type and the reference ID for redo, and another for validation | Not built. The two lists of references can drift apart, and then the log acknowledges a record that no shard can apply. |
| One table of types and references, from which both are derived | Chosen. Redo of one reference is a small function, and `pd_lsn` is set in one place. |

Errors are sticky flags of `PageView` instead of returned values: a failed read returns zeros or an
empty span, and the driver checks once. The functions therefore have almost no error branches. The
price is that each loop over a count from the record must also stop on the flag.

## Comparison with stock recovery

Every main and init fork page was compared with PostgreSQL 15.20's recovery, with no byte masked.

| WAL | Pages | Differences |
|---|---|---|
| The eight workloads, `full_page_writes=off`, at the end | 10,313 | 0 |
| The same at 19 earlier LSNs | 4,150 to 10,281 each | 0 |
| `wal_consistency_checking=all` with LZ4: 337,307 images verified | 10,313 | 0 |
| `full_page_writes=on` with pglz and concurrent checkpoints | 10,567 | 0 |
| A hash index of 15 million rows, which allocates a second bitmap page | 153,846 | 0 |
| 300,000 GiST and hash inserts under continuous checkpoints | 15,684 | 0 |
| The last one, with redo after an image removed as a control | 15,684 | 7 |

The first comparison already had no difference. The control shows that the comparison can fail: its
7 pages are as many as the GiST records whose child had an image. The 6,485 hash records with such an image
made no difference, because their image already holds the logged flags.

## Record types are a weak measure of coverage

The first workloads logged all 58 types. Branch coverage of the redo code then showed three paths
that a server can take and that no workload had taken:

- a hash `DELETE` that clears the dead tuples flag, which needs an index scan before the vacuum;
- an SP-GiST `MOVE_LEAFS` that replaces a dead chain;
- a B-tree `SPLIT_R` that divides a posting tuple, which needs the new tuple to be the first of the
  right page.

The last took five attempts. Keys of 1.9 kB, meant to cause many splits, never formed a posting tuple:
an insertion limits those to a sixth of a page. With 640-byte keys, pages held too many tuple IDs to
split often. With one key value, the splits were `SPLIT_L`. Twenty values of 1.3 kB each give it six
times, because the last page of each value splits just before its last tuple.

`src/postgres/redo/README.md` lists the paths that only unit tests reach.

## Cost of a B-tree insert

400 inserts of 16-byte tuples at random positions into one cached page, repeated 5,000 times, on a
shared AMD EPYC virtual machine. Nanoseconds for each insert, as the range of five runs; two series
taken a minute apart differ by the machine's other load.

| Code | First series | Second series |
|---|---|---|
| Floor: unchecked `memmove` of line pointers and copy of the tuple | 11.5-13.1 | 12.0-12.4 |
| `PageView::insert_item` | 19.0-19.8 | 13.2-13.7 |
| Through the table, with `pd_lsn` | not measured | 15.9-18.2 |
| `redo_block` | 35.6-36.9 | 22.8-26.6 |
| `decode_block_change` and `redo_block` | 54.8-56.7 | 35.2-39.8 |

The table and the bounds checks add 4 to 6 ns to the floor. At 1.7 million records a second the
whole path is under a tenth of one core, so it has no special case for `INSERT_LEAF`.
