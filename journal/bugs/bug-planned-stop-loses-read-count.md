# A planned stop of a shard server loses reads from `read_count`

Found by an independent test of upgrades and operations, by a model. **Open.**

**Symptom.** With SIGTERM directly after each of five groups of reads, `database usage` counted 360 to 468 of 1,800 pages.

**Cause.** `src/shard/activity_meter.cc` samples once a second, and a stopping server waits for no last sample.

**Proposed fix.** Report a last sample during the hand-over, and state the loss at a crash.

**Test.** `test_read_count_includes_the_reads_before_a_planned_stop` in `tests/admin/test_usage_edge_cases.py`, an expected failure.
