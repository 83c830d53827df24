# A leader of many logs exceeds its memory budget without its followers

Found by an independent test of the core, by a model. **Open.**

**Symptom.** A log server with 256 MiB led 100 logs. Both followers paused for 3 s while each log got an append of 4 MB. The peak was 1.4 to 2.3 times the
budget, and at most 0.9 without the pause. All appends and pages were right.

**Cause.** By reading: `wait_for_capacity` in `src/log/leader_requests.cc` compares `max_uncommitted_bytes`, 1/32 of the budget, with the bytes of one log.
Until the commit, `announced_entries_` in `src/log/replica.cc`, `uncommitted_entries_` in `src/router/database_streams.cc` and the batches of the live cursor
hold each entry. Nothing limits their sum over a worker.

**Proposed fix.** Count the announced, uncommitted bytes of the worker, and announce nothing above a share of the budget. `on_commit` already routes such
entries, so healthy logs need not wait for stalled ones. Siblings, not tried: a follower that is the `primary_source` announces entries too, and each
concurrent election fetches `4 * max_batch_bytes`.

**Test.** `test_uncommitted_entries_of_many_logs_fit_the_budget` in `tests/faults/test_memory_of_many_databases.py`, an expected failure.
