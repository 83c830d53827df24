# A tenant can exceed its size limit

**Found by** a review of the known limits, by a model, and reproduced. **Open.**

**Symptom.** After `SET default_transaction_read_only = off`, a session writes to a database above its size limit. By reading, `ALTER SYSTEM` and `-c config_file` do the same, and followers and
library writers are only slowed, to 1 MiB/s. A `FILE_COPY` of a database is noticed up to 5 minutes late.

**Cause.** The limit is a default of PostgreSQL and a rate of the log.

**No new fix has been attempted.** [The rejected designs](../tenants.md#size) still fail: the records that shrink a database follow those that grew it, so a log that refuses growth can never be shrunk.

**Test.** `test_session_cannot_grow_a_database_above_its_size_limit` in `tests/compute/test_size_limit.py` is expected to fail.
