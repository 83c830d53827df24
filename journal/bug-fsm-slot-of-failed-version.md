# An FSM slot comes from a version that has failed verification

Found by a model's review of the documents. Fixed where an image or an audit contradicts the free space, and otherwise open.

## How it shows

A `PRUNE` record is altered to remove a long row instead of a short one. The page's next image quarantines the versions in between.
The FSM leaf is then served with the free space of the wrong page, and differs from that of a database with the unaltered WAL.

## Cause

The slot is the free space of the heap page after redo of that record. The right page at that LSN is in no record, and a rebuild
from the log has given the failed one again. The later image includes later changes, so the right value cannot be derived.

## Options

The only exact answer is a refusal until a record updates the slot again, which may never happen. Release 0.1.0 did that, and
[it failed](primary-masks.md#the-fsm-leaf-of-a-quarantined-page): one page made every later restore of its database impossible,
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

## What remains

A digest does not say whether the free space was wrong, a `PRUNE` image hides a missed earlier `PRUNE`, and a range of failed keys has no cause.
Two logs with the same such evidence can have a right and a wrong slot, and the store cannot tell them apart. Refusing both is the
behavior of 0.1.0: without hint logging no FSM page ever gets an image, so the refusal would be permanent. Those slots are still served.
A leaf that another shard has cached is also served until the failure reaches that shard.

## Tests

`test_fsm_slot_does_not_come_from_a_failed_version` in `tests/faults/test_quarantine.py`, and
`test_cached_fsm_leaf_of_a_failed_version_is_refused_until_its_next_image` in `tests/faults/test_quarantine_evidence.py`. There,
`test_fsm_slot_does_not_come_from_a_version_that_has_missed_a_record` has four kinds of image, and
`test_fsm_slot_does_not_come_from_a_version_in_a_failed_range` is expected to fail. `test_audit_reports_a_wrong_free_space` checks the audit's cause.

## Cost

After such a failure, `restore` fails and each step of retention waits for an hour, until the leaf has an image or its relation is
rewritten. A rebuild of the heap page does not end the leaf's entry. The leaf is also refused if the failed version has updated no slot.
A source without hint logging never logs an image of it, so there only a rewrite, such as `VACUUM FULL`, helps.
