# A second repair served a copied page without its inherited content (fixed)

Seed 140 of `LostObjectsGiveNoWrongValue`, on a trial of the newest-version cache, returned a wrong value although no stripe was cached. The code involved is older than that cache.

1. A compaction of the oldest layer drops an expired copy barrier. The images of the copied keys then get no duplicate, and `folded_lsn` records that.
2. A repair from the local copy rewrites that layer. It has no cutoff, so its output had `folded_lsn` 0.
3. The new layer loses a data file and its barrier file while the log still has its entries. The log restores the expired barrier.
4. With a stored barrier above `folded_lsn`, the repair took the lost images for duplicated, found the duplicate intact, and reported no loss. The key then replayed on an empty value.

A rewrite without the log now keeps the highest `folded_lsn` of its inputs, so step 4 quarantines the keys (`SecondRepairKnowsThatImagesOfAnExpiredCopyHaveNoDuplicate`). A rewrite with the whole log restores the barrier
and the duplicates, so 0 is right there. Deciding by `oldest_lsn` instead would also cover a layer that an earlier release has rewritten, but would quarantine images whose duplicate is intact.
Such a layer stays exposed to step 3 only until its expired log is released.

Wrong guesses: the enumeration of copied keys, and a cutoff computed without the damaged barrier file. Printing each encoding of the one key found it. My first directed test passed without the fix,
because its layer had no barrier file to lose.

## Independent test

A model that had not written the fix found a third kind of rewrite. The repair of a branch's layer can have the logs of only some ancestors. It then replays from `folded_lsn` on, and also stored 0.
A second repair therefore replayed from the start of the oldest remaining log. If no image of the layer was older than that log, it reported success, although a lost image came back as deltas without their base.
The heap page of the test failed with "no page to apply it to" instead of being quarantined; other kinds of keys were not tried. Such a repair now keeps `folded_lsn` too
(`test_second_partial_repair_quarantines_a_folded_image`).
