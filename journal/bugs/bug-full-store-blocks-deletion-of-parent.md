# On a full store, a parent cannot be deleted once its shard has filled its disk

Found by an independent test of [the check of evidence on a full store](bug-deletion-drops-unchecked-evidence.md#second-fix), by a model. It is a regression of that fix.

## How it shows

A database with a branch fills the store, and its writer continues until the unpublished layers fill the shard server's disk. `database delete --force` then fails after 30 s with
`has not checked the pages that it shares with branches`. Without the branch, or before that fix, the deletion succeeds and frees the store. Adding space ends the state, and by the code so does the deletion of the branches.

## Cause

The deletion waits until the shards have replayed the whole log. They cannot replay more until they upload, and they cannot upload until the deletion frees space.

## Options

| Option | Result |
|---|---|
| Undo that fix, or omit the check of a shard that makes no progress | The branch can serve a contradicted page for good, which is worse than a refusal that keeps all data |
| Let the shard discard the unshared versions during the check | A deletion that then fails has damaged a live database |
| Check the rest of the log without storing it | Chosen |

## Fix

`CheckEvidenceRequest` names the shared LSN. A shard that has that LSN, and that has not advanced during the request's 2 s, reads the rest of the log as a repair does (`log_verifier.cc`).
A failure starts after the last base or intact evidence of its key, so only the first such piece of each key can contradict a shared version. One pass finds those pieces, and a second gathers the deltas
before them in memory. If that exceeds a quarter of the write buffer, each half of the keys gets its own passes. A failure becomes a finding as usual.

My first design skipped every piece after a key's first image. A later database copy of such a key would then have been compared with an incomplete source, which quarantines a valid page.
So all pieces of a copy's source and destination are gathered. At first those of all directories were, and an independent test, by a model, found that a copy of `template1`
beside 100 MB of other log made the deletion take 48 s instead of 16 s, so that its first attempt failed. `LogVerifierTest.CopyAddsNoChecksInOtherDirectories` shows that.

## Cost and limits

That deletion reads the unreplayed log once for each stalled shard, twice if it has evidence, and more often if its deltas exceed the memory. A worker checks one shard at a time.
The time grows with the square of the log of a copied database: with 200 MB and a budget of 128 MiB, the check had not ended after 60 s. It continues when the command times out.
A check must reach the commit LSN of the attempt that uses it, so the deletion fails while a writer continues, and says so. It also fails if a branch is being created, or if the shard has not reached the branch point.

## Tests

`test_parent_is_deleted_on_a_full_store_after_its_shard_has_filled_its_disk`, `test_deletion_checks_evidence_that_the_shard_cannot_ingest` and `LogVerifierTest`.
Its `NumberOfPassesDoesNotGrowWithTheLogOfACopiedDatabase` is expected to fail.
