# A standby cannot pass a WAL record above 16 MiB

**Found by** an independent test of the compute, by a model.

**Symptom.** A standby, `pg_receivewal` or a logical slot cannot pass a WAL record above 16 MiB.

**Cause.** The log [abridges](../large-records.md) such a record, so its raw bytes are stored nowhere.

**Test.** `tests/compute/test_wal_serve.py`.

**Not fixed.** A record of the same length with zeros for the omitted bytes would give a logical slot wrong rows, and `pg_receivewal` WAL that the primary has not written.
The raw bytes must be stored, as in the second option of that entry.
