# The manual's search for a dropped table did not work on a compute

Found by an independent test that followed the manual, by a model. Fixed.

**Symptom.** The segment had left the compute's `pg_wal`, although the log retained it.

**Cause.** The procedure assumed a source's WAL archive.

**Fix.** The manual fetches the segments with `pg_receivewal` from `wal serve`. The product is unchanged.

**Test.** `tests/compute/test_wal_serve.py`, `test_dropped_table_is_found_in_segments_that_the_compute_has_removed`, follows the procedure.
