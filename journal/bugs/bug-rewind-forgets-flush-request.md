# A rewind forgets a pending flush request

**Found by** a model, in the [independent test of uploads and local tails](../independent-test-of-uploads-and-tails.md). Open. No data is lost, and no read is affected.

**Symptom.** A bit of a new layer file was flipped before its upload. The shard detected that, rewound and ingested its log again within a second.
The `FlushShardRequest` that had caused the flush returned only after 60 s, with the next flush by age. Branches and merges of shards send that request too.
The shard of a slow log flushes by age as rarely as once an hour, so its request can end with `timeout` instead.

**Cause.** `Maintenance::flush` freezes the active layer once, and then waits for the pointer. The rewind discards that layer, and nothing freezes the one that replaces it.
Release 0.4.0 has the same code.

**Workaround.** Repeat the command. A second request also completes the first.

**Possible fix.** While a flush waits, call `request_flush` again once the store has returned to the requested index after a rewind.

**Test.** `RewindFlushTest.PendingFlushCompletesAfterTheLogIsIngestedAgain` is the expected failure.
