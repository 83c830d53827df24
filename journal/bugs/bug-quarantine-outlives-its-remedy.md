# The runbook's remedy cleared neither the alert nor `scrub`'s failure

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

After `VACUUM FULL`, and retention beyond it, the gauge stayed 1, `scrub` failed, and merges were refused. After the deletion of the
database, `scrub` failed until the server restarted.

## Cause

Release 0.2.0 removed no expired entry. [A first fix](bug-ended-quarantine-returns.md) did so after a compaction, which a quiet shard
may never get. A scrub never closed a finding about a page.

## Fix

An entry is removed as soon as retention passes its end. The same edit raises the manifest's oldest readable LSN, so that no replica
with an older route serves the versions that are still stored. A complete pass closes the findings about pages that no primary on
the worker has in its quarantine.

## Tests

`test_scrub_succeeds_after_the_quarantine_has_ended` in `tests/faults/test_quarantine_reporting.py`.

## Cost

Each advance of retention replays the failed keys below it once.
