# An FSM leaf stays quarantined after its heap page has passed the recheck

Found by an independent test of these fixes, by a model, with a planted replay defect. Open.

## How it shows

Replay skips a record of a heap page, so the page and its FSM leaf are quarantined. After a restart without the defect, the new primary compares
the heap page again and serves it. The leaf stays refused, and `export` fails. Before a missed record quarantined the leaf, the export succeeded.

## Cause

Probably: the leaf's entry has no evidence that a recheck could repeat, and nothing removes it together with the entry from which it derives.
In one of four runs the heap page stayed refused too, because only failures of images are rechecked, and its own was `previous_lsn`.

## Why it is open

Removing the entry would not do: the leaf's images can have the slot that the faulty replay gave, and other heap pages can share the entry. The leaf would have
to be rebuilt once all of those have passed. That has not been tried. Asking the heap pages' shards whether they still have an entry would be no proof: retention also removes the entry of a page that was really wrong.
`restore` and `mount` work, and a rewrite of the table ends the entry.

## Test

`test_fsm_leaf_is_served_after_its_heap_page_passes_the_recheck`.
