# An 11th replication origin takes read replicas down until the next checkpoint

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** The primary has a raised limit and advances an 11th origin, as an 11th subscription does. Each replica and each replacement fails with
`could not find free replication state slot`.

**Cause.** `src/cli/compute_command.cc` takes the limits of `pg_control` from the end of the log, but the limit of origins is their count at the
checkpoint (`src/postgres/state/restored_directory.cc`), or the default of 10.

**Fix.** `raise_origin_limit` in `src/compute/standby_files.cc` gives a replica room for 1,024 more origins than it has at its checkpoint, unless its
configuration has more. An option after `--` overrides that. More new origins than that within one checkpoint interval still take it down until the next.

**Test.** `test_replica_replays_more_origins_than_the_default_limit` in `tests/compute/test_replica_start.py`.

**Cost.** Up to version 17, the setting is `max_replication_slots`, which takes about 0.4 MB of shared memory.
