# `verify` reports corruption while the retention LSN is within the base backup

Found by an independent test of the operator's tools, by a model. A random workload during the backup hit it.

## How it shows

A source without checksums or `wal_log_hints` vacuums a table during its base backup, changes one of its pages, and then drops or
truncates it before the backup has read the file. While the retention LSN is between those steps, `verify` fails at every LSN:

```
corruption: key=1663/5/16384:main:0 at lsn=0/20042B8 has a delta at lsn=0/2002130 but no page to apply it to
```

The database is healthy: `export`, `restore` and `audit` succeed. The failure lasts until the next step of retention, or for as long
as a lease or mount shortly after the backup prevents that step.

## Cause

Once the log's start is released, `load_base_pages` reads every page at the retention LSN with `skip_range_check`, and fails at the
first error. Below the consistency point a page can have a `Heap2/VISIBLE` delta without a base, which a later record removes.
`make_page_reply` exempts only the markers of torn pages there.

## Fix

`verify` takes such a page as absent at the retention LSN. If no record removes it, its read at the verified LSN still fails. Starting at the consistency point
was rejected: a replay starts at the end of a log entry, which can be above the verified LSN.

## Cost

Two more requests for each halving of a batch with such a page.

## Test

`tests/faults/test_verify_within_backup.py`. The control neither drops nor truncates the table.

## A quarantine at the retention LSN

The same read failed for a page that was quarantined there, although a later image had ended that. Such a page is now unknown to the reference until its next image, truncation or drop.
Without one, its read at the verified LSN fails.

Taking it as absent would not do. Its changes set FSM slots, which the cluster serves if the evidence confirms the free space, and a quarantined FSM page would count as zeros.
Both would be reported as differences. So an FSM fork with an unknown key, or with a slot from an unknown page, is read but not compared, and `skipped_forks` names it.

`tests/faults/test_verify_after_quarantine.py` has both cases. It waits for the release of the log, without which the former test passed.
