# The probe of a leader with a full link delayed the move of a stream

**Symptom.** `FailoverTest.FullLinksMoveEveryStreamToFollowerAndBack` had a read of 719 ms, above its limit of 600, after other changes had shifted its trace.

**Cause.** A stream needs two or three rounds of probes to leave a stalled follower. Each round also waited for the leader, whose link is full whenever it delegates, so it took 150 ms instead of 50.

| Change | Longest read of seeds 1 to 10, ms |
|---|---|
| None | 379 to 719 |
| Keep the highest commit index across rounds | The same |
| Take it from the reads' commit proofs | The same range |
| Share a detected stall among a worker's streams | The same |
| **Do not probe a delegating leader while two followers are reachable** | 196 to 398 |

The first three were guesses from the code. A trace of the probes showed the cause at once.
