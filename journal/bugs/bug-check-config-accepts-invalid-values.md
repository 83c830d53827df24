# `--check-config` accepted six kinds of invalid configuration

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Too little memory for the workers, a wildcard address without `advertise-host`, too high a port, a zone with a space and two
malformed store URLs passed the check. The node then exited with status 1, which its unit restarts without end.

**Cause.** These checks ran only while the node started; the server commands had no `check_usage`.

**Fix.** `check_node_options` calls the same checks before `--check-config` returns, so both give status 2. Opening the store for its
URL check would have needed a runtime before the node's signal setup, so the URL's parser became a function of its own.
A default worker count depends on the machine and the data directory, and is still checked only at the start.

**Test.** `tests/cluster/test_invalid_node_options.py`.

**Cost.** None.
