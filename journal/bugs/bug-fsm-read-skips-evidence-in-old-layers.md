# An FSM read skips queued evidence against layers without FSM entries

Found by an independent test of these fixes, by a model. The code shows it to be a regression of [the narrower check](bug-fsm-read-checks-unused-version.md).

## How it shows

Release 0.1.0 has flushed an altered `PRUNE` record. After the upgrade, a hint image contradicts that version, behind 2,500 other images.
The first read of the uncached FSM leaf succeeds, and differs from the leaf of the unaltered WAL. The leaf is refused only once the background
verifier reaches the image. If the current release has written the layer, the first read is refused.

## Cause

`GroupSearch::run` verifies only the versions of a listed window's entries. `replay_unlisted_range` verifies nothing, whereas `verify_heap_pages` preceded both paths.
A lost range that covers a group's entries also leads to that path; that case is untested.

## Fix

That path first checks the queued evidence against each selected page's versions from the start of the range on. It has no entries that could narrow the check.

## Test

`FsmEntriesTest.LookupChecksQueuedEvidenceAgainstLayersWithoutEntries`. Its first version used a wrong digest, and failed with the fix too: a secondary
queues only images. The finder's script, which needs the program of release 0.1.0, also passes.

## Cost

Until such layers are rewritten, an FSM read can wait for the check of a version from which no slot comes.
