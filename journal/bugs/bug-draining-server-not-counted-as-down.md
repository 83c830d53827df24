# The alert for two dead log servers ignored a draining one

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With three log servers, one drained and stopped and another dead, no log could commit, and `PagestoreSeveralLogServersDown` stayed silent.

**Cause.** `controller_servers` tested `is_draining` before `is_up`, although a drain without a spare server moves nothing.

**Fix.** A stopped server counts as `down` while it has replicas.

**Test.** `test_stopped_server_counts_as_down_until_it_is_drained` in `tests/admin/test_command_results.py`.

**Cost.** None.
