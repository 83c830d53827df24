# A refused first read prevents the prefetch of the tablespace check

**Found by** an independent test of commit cf03460, by a model.

**Symptom.** A worker's first read of an imported database is below the consistency point. It then serves pages. The controller and the server of the page `0/10/10` fail.
A size in a user's tablespace fails with `needs the list of the tablespaces that the base backup lacks`, although that shard was up at the first read.
Reads at the commit LSN between `database create` and the first `wal append` have the same effect.

**Cause.** `ReadableRange::check_lsn` starts [the prefetch](bug-tablespace-read-needs-other-shard.md) only if the LSN that caused the lookup is readable. Later reads need no lookup.

**Why it is open.** No fix was built. A prefetch after the refusal would miss the second case, in which no readable LSN has been replayed yet. A complete fix changes the path of every read.

**Test.** `tests/faults/test_tablespace_read_needs_other_shard.py`.

**Fix in 0.3.0.** [The validation](../database-validation.md) stores its result in the route, so no read makes this lookup. The test passes.
