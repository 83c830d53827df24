# `scrub --report-only` omits a quarantine while a requested pass runs

Found by an independent test of commit 74257ed, by a model. The [fix](bug-scrub-report-omits-quarantine.md) was incomplete.

## How it shows

A page is quarantined, its server restarts, and somebody starts `scrub`. During that pass, `scrub NAME --report-only` prints `0 findings, 0 repaired` and exits with 0,
although `storage_quarantine_entries` is 1.

## Cause

`Scrubber::answer_request` calls `report_known_damage_` only if `requests_` is empty, and a pass reports a shard's quarantine only when it has finished that shard.

## Fix

During a requested pass, `FindingLog::preview_findings` adds the known damage to the report without recording or confirming it, up to 1024 findings.
Removing the condition was rejected: the command that has started the pass polls with the same request, so a poll would record an entry that the pass then ends,
and the pass closes only findings that were last reported before its start.

## Cost

Each poll of a pass lists the quarantines of the worker's open shards.

## Test

`tests/faults/test_scrub_report_during_pass.py`, which no longer asserts that the pass outlasts 1 s.
`ScrubberTest.ReportDuringPassListsKnownDamageWithoutConfirmingIt` has that order in simulated time.
