# An FSM slot comes from a version that has failed verification

Found by a model's review of the documents. Open.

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
the choice stands.

My first reproduction altered the record's item count by mistake, and showed nothing: a record that cannot be redone keeps the leaf refused.

## Test

`test_fsm_slot_does_not_come_from_a_failed_version` in `tests/faults/test_quarantine.py` is expected to fail.
