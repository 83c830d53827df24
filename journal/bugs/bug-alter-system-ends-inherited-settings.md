# ALTER SYSTEM ends the inheritance of logged settings

**Found by** an independent test of the compute, by a model.

**Symptom.** After `ALTER SYSTEM`, a compute needs its predecessor's options again: otherwise it turns `track_commit_timestamp` off, or cannot start with prepared transactions.

**Cause.** The saved `postgresql.auto.conf` replaces that of the restore, which has the logged settings. Appending those would undo `ALTER SYSTEM RESET`.

**Fix.** The saved file's first line names the logged settings whose value there has changed while a server ran. Those follow the file; all others get their logged value.
Adding only the settings that the file lacks would not suffice: an inherited value becomes a line of the file, and would then hide a later option.
An `ALTER SYSTEM SET` of the value that the file already has is not noticed, so a different option is still inherited.

**Test.** `tests/compute/test_saved_files.py`.

**Independent test**, by a model. Names in upper case, hexadecimal and quoted values, `RESET ALL`, `wal_level = minimal` and a file at its size limit survive replacements. Three results are surprising, and none loses a row:

- The case above is reproduced: `max_connections` is inherited as 40, `ALTER SYSTEM` sets 40, one server runs with an option of 50, and its successor has 50.
- `ALTER SYSTEM SET wal_level = replica` while a slot exists is overridden, and stays so after the slot is dropped, because the added line is saved. The statement must be repeated.
- After `ALTER SYSTEM SET max_prepared_transactions = 0`, a transaction that was prepared under an option stops a successor without that option, as in stock PostgreSQL.
