# No read replica starts at a checkpoint within the creation of a multixact

**Found by** an independent test of the connectors, by a model.

**Symptom.** The last checkpoint's redo LSN lies between a `ZERO_MEM_PAGE` record and the `CREATE_ID` record that first uses the page. The start fails
with `Could not read from file "pg_multixact/members/0034" at offset 196608: read too few bytes`.

**Cause.** `src/postgres/state/slru_segments.cc` ends the file at the page of `next_member_offset`, which only `CREATE_ID` advances. That suffices for
a restore, but not for recovery from that LSN.

**Fix.** `pad_multixact_segments` in `src/compute/standby_files.cc` extends a replica's last segments of `pg_multixact` with zeros.

**Siblings.** [A checkpoint within `CREATE DATABASE`](bug-replica-start-within-create-database.md).

**Test.** `test_replica_has_whole_segments_of_multixacts` in `tests/compute/test_replica_start.py` checks the sizes. No way is known to block
PostgreSQL between the two records. Repeated checkpoints, beside a loop that locks a row which 1,000 prepared transactions share, hit the interval after 7 to 75 s.

**Cost.** Up to 512 KiB for each replica.
