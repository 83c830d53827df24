# The line of health counted only the listed page of unavailable databases

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** With all shard servers of 38 databases stopped, it counted 25, and showed "Quarantined copies 0".

**Cause.** The page derived both figures from the answers that it had.

**Fix.** The controller counts the databases that lack servers, in a field of version 8. The list of names says that it is partial, and the tile says `unknown` or `at least` while a server does not answer.

**Test.** `tests/admin/test_status_page.py`, `test_health_counts_unavailable_databases_of_all_pages`.
