# A scrub report omits the error of the last pass

**Found by** an independent test of the [fix for overwritten scrub errors](bug-next-pass-overwrites-scrub-error.md), by a model. It is a regression.

**Symptom.** `POST /v1/scrub` starts a pass over one database, which skips an unreadable layer. `GET /v1/scrub`, documented as each worker's last pass, has the new `pass_count`,
but the `error`, `verified_bytes` and finish time of the last pass over all databases. So it reports no error. A report that names the database has it.

**Cause.** `Scrubber::answer_request` answers every request without a database from `pass_results_[DatabaseId::kNone]`.
That suits a command that waits for its own pass over all databases, but not a report.

**Fix.** Such a report has the error of the last pass, unless the last pass over all databases has one. Its `verified_bytes` and finish time stay those of that full pass.

**Cost.** A `scrub` of all databases also fails if another caller's pass fails between the end of its own and its next poll.

**Test.** `tests/faults/test_scrub_report_of_last_pass.py`.
