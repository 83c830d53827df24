# `scrub --report-only` omits a quarantine after a restart

Found by an independent test of the operator's tools, by a model.

## How it shows

The runbook's first step for a quarantined page says that `scrub NAME --report-only` lists the key. After a restart of the shard
server it prints `0 findings, 0 repaired`, although `storage_quarantine_entries` is 1.

## Cause

The report has only the worker's `FindingLog`, which is in memory. The entries of a manifest enter it in `report_quarantine`, at the
end of a pass, and the first periodic pass starts 1 to 2 h after the restart. The
[fix for the gauge and the API](bug-quarantine-unreported-after-restart.md) loads such a manifest, but reports no finding.

## Fix

A request for a report first adds the quarantines of the worker's open primaries to its findings. The command could not list them itself,
because only nodes may send that request. Reporting at each load of a manifest would log and count a new corruption at every restart.

## Test

`test_quarantine_is_reported_after_a_restart_without_a_read` in `tests/faults/test_quarantine_reporting.py`.

## Cost

A report visits the worker's open shards. It adds nothing to 1,024 unrepaired findings, because each poll would then evict and log them again.

## Second fix

That limit omitted every entry beyond 1,024. The cause was that one bounded list held both recent events and durable state.
The command now asks each shard worker for the quarantines of its primaries' manifests, and adds them to the recent findings. The worker's
preview of findings and its callback are deleted.

A page of the listing ends between two shards, after at least 1,024 entries. An offset into a shard's entries would skip or repeat some when
the quarantine changes between two pages, and a shard has at most 8,192 failed keys and ranges. A manifest with a quarantine that cannot be loaded is the worker's error, so the command fails.
Failed pages also no longer evict the unrepaired findings of objects, which no manifest has.

The test is `tests/faults/test_scrub_report_with_many_findings.py`.
