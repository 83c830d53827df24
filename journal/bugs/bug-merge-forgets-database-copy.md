# A merge forgot a database copy, and the copy of a failed page was served

Found by an independent test of the core, by a model. Fixed.

## How it showed

Retention passed a `FILE_COPY`, two shards merged, and an image then contradicted the source's page. The source's page was refused, and its copy served.

## Cause

A compaction of the oldest layer records the copies whose barriers it drops. The merge runs such a compaction, but builds its manifest itself, from
the parents' lists alone.

## Fix

It calls the same function, `update_expired_copies`.

## Test and cost

`test_copy_of_a_failed_page_is_refused_after_a_merge` in `tests/faults/test_quarantine_expired_copies.py`. No cost.
