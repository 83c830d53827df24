# An FSM read checked versions from which no slot came

Found by an independent test of these fixes, by a model. It is a regression of [the check of queued evidence](bug-fsm-slot-of-failed-version.md).

## How it showed

The object store is down. Two heap pages, whose earlier versions are not cached, each get a hint image and are then pruned. A read of their FSM leaf at the new LSN
times out, although its previous version is cached and both slots come from versions in memory.

## Cause

`verify_heap_pages` checks the versions of every selected page from the first update of any of them on. That includes the version before the second page's image.

## Fix

The search checks each page only at the LSNs of its entries, down to its last update. Checking only the returned updates would miss a wrong version that gives none.

## Test

`tests/faults/test_fsm_read_with_uncached_evidence.py`.

## Cost

A window of entries with queued evidence is read twice.
