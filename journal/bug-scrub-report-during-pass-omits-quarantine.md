# `scrub --report-only` omits a quarantine while a requested pass runs

Found by an independent test of commit 74257ed, by a model. The [fix](bug-scrub-report-omits-quarantine.md) is incomplete.

## How it shows

A page is quarantined, its server restarts, and somebody starts `scrub`. During that pass, `scrub NAME --report-only` prints `0 findings, 0 repaired` and exits with 0,
although `storage_quarantine_entries` is 1.

## Cause

`Scrubber::answer_request` calls `report_known_damage_` only if `requests_` is empty, and a pass reports a shard's quarantine only when it has finished that shard.

## Why it is open

No fix was built. The command that has started the pass polls with the same request. Without that condition, a poll would report an entry that the pass then ends,
and the pass closes only findings that were last reported before its start. The report is complete once the pass has finished.

## Test

`tests/faults/test_scrub_report_during_pass.py`. The control starts no pass.
