# A split child served a page that its parent quarantined after the split

Found by an independent test of the quarantine, by a model. Fixed.

## How it showed

Five bytes of a B-tree insertion were altered under a valid WAL CRC, which stands in for a replay bug. Its verification image
waited behind 4,000 others in the verifier's queue, and the shard split. The parent then quarantined the page. The child served
it at every later LSN, and `restore` wrote it.

## Cause

A child copied its parent's entries once, and not its queue. The queue was filled only by a primary's ingest, so a
restart, a migration, a promotion and a merge lost it too. A version that could not be loaded, as in an outage, was dropped.

## Fix

A version stays pending until its result is in the quarantine, and each manifest lists the pending versions of its layers.
Secondaries keep the queue of their tail, and children and merged shards inherit theirs. A read first verifies the pending
versions whose failure would quarantine its value. Every store that has the evidence thus reaches the same result before it
answers, without any message.

| Option | Outcome |
|---|---|
| Only send each failure to the other shards | Leaves a window, and loses the failure with its finder. [Needed too](bug-sealed-shard-misses-quarantine.md), where the other lacks the evidence |
| Store one LSN up to which all is verified | Smaller, but each failover would scan layers, and a read could not tell whether its key is affected |
| Publish a layer only after its verification | Delays the log's release and splits by up to 64 s |
| List the pending versions, and check them before a read | Chosen |

A catch-up ingests faster than the verifier runs, so it would have skipped images that the previous primary had checked. Its
queue, and a secondary's, may therefore hold 262,144 versions. Beyond that, images are skipped and counted as before.

My first version put the larger verifier and two callbacks into every store, and failed the test that limits an idle store to
1,536 bytes. The verifier is now allocated at its first use.

## Tests

`test_child_refuses_a_page_whose_verification_was_pending_at_the_split` in `tests/faults/test_quarantine.py`, and
`PendingVerificationTest` in `src/storage/verification/verifier_test.cc`.

## Cost

Manifest version 4, with about 16 bytes for each pending version. A read below a pending image, or of a page with pending
`wal_consistency_checking` images, replays the page once more for each, and fails with a transient error if their layers are
unreachable. Other reads pay one lookup in a B-tree. After a long catch-up the worker's queue stays full, and skips new images,
for up to 17 minutes. None of this was measured.
