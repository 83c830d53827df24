# A repair shrank a table of a copied database from 1,000 pages to 300

## How it showed

An independent test of storage, by a model, found it in 0.2.0. A key of a `FILE_COPY` database got 256 pieces and so an ordinary
image, retention passed the copy, and the layer with that image was removed. After `repaired_from: log`, `export` succeeded with a
short table and a wrong VM page.

## Cause

The materialization skips a key that already has an image, which thereby becomes its only link to the source. The repair looked
only for layers at or above the materialization's LSN, and discarded the image. A materialized copy acts as a drop, so the deltas
were applied to an empty value.

## Fix

Every image of a key whose last barrier is a copy has a duplicate; see
[bug-repair-loses-fsm-images.md](bug-repair-loses-fsm-images.md), also for the cost. Imaging each key at the materialization
regardless would have fixed only new layers, and only this trigger. Without a duplicate, every layer between the copy and its
materialization counts as a possible holder.

## Tests

`test_repair_keeps_ordinary_image_that_is_the_base_of_a_copied_key`, and `ImageRepairTest`.
