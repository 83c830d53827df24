# An FSM slot comes from a version that has failed verification

Found by a model's review of the documents. Fixed, in three steps.

## How it shows

A `PRUNE` record is altered to remove a long row instead of a short one. The page's next image quarantines the versions in between.
The FSM leaf is then served with the free space of the wrong page, and differs from that of a database with the unaltered WAL.

## Cause

The slot is the free space of the heap page after redo of that record. The right page at that LSN is in no record, and a rebuild
from the log has given the failed one again. The later image includes later changes, so the right value cannot be derived.

## Options

The only exact answer is a refusal until a record updates the slot again, which may never happen. Release 0.1.0 did that, and
[it failed](../primary-masks.md#the-fsm-leaf-of-a-quarantined-page): one page made every later restore of its database impossible,
although all data pages were readable. That contradicts the promise that a quarantine ends with the page's next image. The same
section weighs the substitute values, which are all wrong more often. PostgreSQL treats a slot as a hint and corrects it, so
that choice stood at first.

My first reproduction altered the record's item count by mistake, and showed nothing: a record that cannot be redone keeps the leaf refused.

## Fix

A hint image or verification image tells whether the failed page has the right free space, and the failure's cause now records a
difference. Such a version gives no slot value at any LSN. That alone left a leaf readable if it had been cached or imaged before the
evidence arrived, possibly in another shard. So the heap page's replicas also send a failure of the leaf to its shards. It ends with
the leaf's next image, and the entry of an FSM page now expires as others do.

At first I held that `previous_lsn`, `tuple_image` and an audit cannot tell. They can. An ordinary image includes its record's change, but
the record says how many tuples it adds, and only `PRUNE` frees storage. Any other difference in the items' storage is an error of
replay. The auditor has both pages. An independent test of the first fix, by a model, also found that a `previous_lsn` failure hid the
result for a hint image, since only the first failed check is reported. My first comparison still skipped hint images: the type of
`FPI_FOR_HINT` has the bit with which a heap record initializes its page.

## Second fix

A digest does not say whether the free space was wrong, a `PRUNE` image hides a missed earlier `PRUNE`, and a range of failed keys has no cause.
Those slots were still served, because a refusal would have stopped every restore. That objection went when
[a restore stopped needing the leaf](bug-vacuum-keeps-fsm-quarantine.md). An unknown free space now counts as a wrong one. That includes every
`previous_lsn` failure of a heap page: a missed `Heap2/VISIBLE` record updates the slot without changing the page's storage.

A flag in each failed range would have spared the leaves of indexes and of pages with the right free space, but needs a new manifest version.

The simulator's test covers two consequences. Retention skips a refused leaf, whose replay then needs expired history and would fail as
`unavailable`, so a read checks the quarantine before replay. An upper page or a size that a truncation derives from such a leaf gets an
entry of its own when retention skips it.

## Third fix: evidence that is still queued

A read of a heap page first checks that page's queued evidence, and the lookup of slots for a read of a leaf does so too. My first version
checked the evidence against the read's LSN, and changed nothing: the slot comes from an earlier version. The second
[checked too much](bug-fsm-read-checks-unused-version.md).

A leaf that was cached before the evidence arrived, or that the background has imaged, needs no lookup. It was served until the verifier reached the
evidence and the failure reached the leaf's shard. After a restart, move, split or merge, no read checked the stored evidence of heap pages or of copies.

Each read of a leaf by a client now ends with a request to the owners of its heap pages. An owner finishes its scan for stored evidence, checks the
last update of each page that has queued evidence, and refuses if its own quarantine covers the leaf. A read of a page in a directory that
is a copy, or has been copied, waits for the scan too.

| Option | Why not |
|---|---|
| Check all evidence of the owner, as a sealed shard asks its successors to | An unrelated page that needs the object store would stop the read |
| Make that check a part of each read lease | Every read of a database would stop with any of its shards, and the leaf would still be served for one lease |

## What remains

- Errors that cancel each other before the image leave no evidence.
- Evidence in a layer that awaits its repair delays no read of a leaf or a copy.
- Upper pages and sizes, which a truncation derives from a leaf, get no such check. Nor does a copied leaf get one for its source's quarantine before the finding arrives.
- The check of a leaf starts with the activation of version 8.

## Tests

`test_fsm_slot_does_not_come_from_a_failed_version` in `tests/faults/test_quarantine.py`, and
`test_cached_fsm_leaf_of_a_failed_version_is_refused_until_its_next_image` in `tests/faults/test_quarantine_evidence.py`. There,
`test_fsm_slot_does_not_come_from_a_version_that_has_missed_a_record` has four kinds of image, and
`test_fsm_slot_does_not_come_from_a_version_in_a_failed_range` a range. `test_audit_reports_a_wrong_free_space` checks the audit's cause.
`tests/faults/test_unchecked_evidence.py` has the digest, and the queued evidence, also with a cached leaf. That case was once an expected failure, and then
read the heap page first, which hid the bug. `tests/faults/test_unscanned_evidence.py` has the restart. Retention is in
`FsmQuarantineTest.RetentionWaitsOnceAndKeepsTheCauseOfEachSkippedKey`. The missed `VISIBLE` and `PRUNE` records have no test.

## Cost

A read of a leaf waits for the checks of its heap pages, each of which runs only once.
Even a cached leaf now needs the heap's size and a reply from each owner of its pages, so it is unavailable with any of them, and with the object store if queued evidence needs that.
`BoundedWorkTest` therefore measures a leaf's replay as another shard reads it, with the former limits, and bounds the check in a test of its own.
Until the primary has published its scan, a secondary refuses those requests, and reads of copies.
After such a failure, `export` and `verify` fail until the leaf has an image or its relation is rewritten, and retention waits once for an hour.
A rebuild of the heap page does not end the leaf's entry. The leaf is also refused if the failed version has updated no slot, or has the right free space by chance.
A source without hint logging never logs an image of it, so there only a rewrite, such as `VACUUM FULL`, helps.

## Later

One [finding in the log](../read-leases.md) now covers the page and its leaf, on every replica. The time before that finding is final is an assumption of the fault model.
