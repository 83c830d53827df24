# A planned stop of a shard server loses reads from `read_count`

Found by an independent test of upgrades and operations, by a model. Fixed.

**Symptom.** With SIGTERM directly after each of five groups of reads, `database usage` counted 360 to 468 of 1,800 pages.

**Cause.** `src/shard/activity_meter.cc` samples once a second, and a stopping server waits for no last sample.

A second cause: the controller ignored the samples of a server that was not up, which a server no longer is once its hand-over has started.

**Fix.** The controller counts those samples. After the hand-over, each worker stops answering reads at the controller's next ping, and puts the rest of its
counts into the response. A crash, and a stop whose hand-over fails, still lose up to 2 s of reads, which the manual now states.

**Test.** `test_read_count_includes_the_reads_before_a_planned_stop` in `tests/admin/test_usage_edge_cases.py`.

**Cost.** The exit is later by up to one period of the pings, which is 100 ms for each worker and at most 800 ms, or by two if a sample is still unreported.
