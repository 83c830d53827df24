# The libraries reported a timeout for a failed page at an insert LSN

**Found by** a model that read the code, and then reproduced.

**Symptom.** A read of a page whose replay fails, at an LSN just after a WAL page header at the end of the log, ended with `timeout` instead of `corruption`.

**Cause.** Such a read [uses the start of the WAL page](bug-insert-lsn-after-page-header.md). After any final error it tried the given LSN, which the log had not reached.

**Fix.** It does so only after `LSN too old`.

**Test.** `test_failed_page_is_reported_at_the_lsn_after_a_page_header`, for both libraries.

**Cost.** None.
