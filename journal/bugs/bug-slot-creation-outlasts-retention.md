# A slot whose creation outlasts the retention window cannot be read

**Found by** a test of bugs that other projects have reported, by a model.

**Symptom.** The creation of a logical slot waits for one transaction, and then for a second one that outlasts the window. It succeeds, but the first
read fails with `Input/output error`, because the log starts after the slot's restart LSN.

**Cause.** A slot is ephemeral until its creation ends. `collect_slot_files` in `src/compute/saved_files.cc` omits such a slot, so no lease covers it,
and `SavedFiles` then accepts the released restart LSN.

**Proposed fix.** Lease the lowest restart LSN of all slots in the tree, whatever their persistency.

**Siblings.** By the code, temporary slots retain nothing either.

**Test.** None. The reproduction takes minutes and depends on timing: it showed the bug in three runs, and not in three later ones.

**Open.** No fix has been attempted.
