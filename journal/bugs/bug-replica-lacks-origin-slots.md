# An 11th replication origin takes read replicas down until the next checkpoint

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** The primary has a raised limit and advances an 11th origin, as an 11th subscription does. Each replica and each replacement fails with
`could not find free replication state slot`.

**Cause.** `src/cli/compute_command.cc` takes the limits of `pg_control` from the end of the log, but the limit of origins is their count at the
checkpoint (`src/postgres/state/restored_directory.cc`), or the default of 10.

**Proposed fix.** Give a replica a generous limit, such as twice the count at the end of the log, and double it after this failure.

**Siblings.** By the code, each further origin repeats the outage, because the limit has no spare slot.

**Test.** `test_replica_replays_more_origins_than_the_default_limit` in `tests/compute/test_replica_start.py` is expected to fail.

**Open.** No fix has been attempted.
