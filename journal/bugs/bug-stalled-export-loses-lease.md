# An export lost its lease while its output disk stalled

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The output disk blocked for 25 s. Retention passed the LSN, and the export failed with `LSN too old`.

**Cause.** `export` and `restore` created directories, forks and state files on the event loop, which also renews the lease of 20 s. Creating a few hundred thousand
forks would have had the same effect without any fault.

**Fix.** Every write before the last read runs on the thread pool, as the pages' writes did. A mount's lease lasts a day by default, so its own creation steps are unchanged.

**Test.** `tests/faults/test_stalled_export.py`.

**Cost.** None.
