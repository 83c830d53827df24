# A copied `name` displaces a running log server

Found by an independent test of the manual's procedures, by a model. **Open.**

**Symptom.** A new server started with a copied configuration while the server of that name was up, and was taken for a replaced disk. The displaced process
logged nothing, and still reported that it was ready. With two such servers, commits failed. No acknowledged row was missing after a restart of the displaced
servers.

**Cause.** `try_register_node` in `src/metadata/node_registration.cc` accepts a new `disk_uuid` without a check that the registered process is down. That
process does not react to a later incarnation.

**Proposed fix.** Refuse a new disk while the registered process answers, and make a displaced process exit with that cause.

**Test.** `test_new_server_does_not_displace_a_running_one_of_its_name` in `tests/admin/test_log_server_guards.py`, an expected failure.
