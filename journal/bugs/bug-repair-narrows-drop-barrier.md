# A repair from the log exposed FSM pieces of a dropped relation

**Found by** an independent test, by a model, as a lead from reading. Reproduced on real processes, and fixed.

**Symptom.** A relation without an FSM is created, truncated and dropped, and the log's leader changes after the creation. Retention passes the drop, and a damaged layer with that
history is then rebuilt from the log. Reads of the relation's upper FSM pages failed from then on. After a `FILE_COPY` of its directory, retention stopped for good.
No answer was wrong: the exposed pieces change no page.

**Cause.** A truncation has pieces for the FSM's size, a leaf and two upper pages, whether or not they exist. A cursor that has seen the creation sent barriers only to the owners of
existing blocks, and any other cursor to every shard. Retention builds no image of a key whose pieces a barrier hides. A repair replaces the layer's barriers by those of
its own cursor, which starts before the creation. The pieces were then visible without an image, and their replay needs the expired history of other keys.

**Fix.** `RelationExtents::fsm_tail_end_block` records those pieces, so that the drops and truncations of every cursor hide them. It is separate from the count of candidates, which
also suppresses size pieces. Keeping the layer's own barriers would not suffice: a compaction drops them, and their file can be the damaged one.

Other differences between cursors, by reading: repeated size pieces and the VM pieces of a truncation replay without other keys. A creation record for a relation that has pages would
also narrow a barrier, but PostgreSQL chooses a relation number that has no file.

**Cost.** The drop of such a relation reaches the owners of its first FSM blocks too, usually one shard. A layer that an earlier release has repaired keeps its barriers.

**Tests.** `tests/faults/test_repair_after_broadcast_drop.py`, and `RouterTest.TruncationHidesFsmLeafPieceOfEarlierTruncation`.

A test of the upgrade would need a stored cluster in which an earlier release has repaired such a layer.
