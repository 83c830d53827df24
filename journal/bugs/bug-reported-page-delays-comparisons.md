# A page that a compute has just reported delays its other comparisons

**Found by** a model that worked on the compute's reads, and reproduced by an independent test of the compute, by a model. Open.

**Symptom.** After `replay_mismatch_found`, a clean stop took 11.9 s. It also verifies no further cached page, because its limit for that is 5 s.

**Cause.** A quarantined key fails with `unavailable` until its finding [has been committed for 11.25 s](../../src/integrity/behavior.md#findings-and-read-leases), and the compute retries that error.
`PageEvictor::compare_pages` and `PageVerifier::verify_batch` read a batch in one call, so all of its pages wait for the reported one.

**Reproduction.** Run `write_pages_that_replay_gets_wrong` of `tests/compute/test_replay_evidence.py` with `--cache-mib=1`, wait for the event, insert 5,000 rows into `filler`, run `CHECKPOINT`, and stop the compute.
There is no test, because the batches depend on timing.

**Possible fix.** Omit the retained keys from both reads. The evictor keeps such a page whatever the store returns.
