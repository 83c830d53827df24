# A running node loaded a certificate that lacks its host

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** After another host's credentials were copied to a node, every new connection failed with `IP address mismatch`. A starting node refused the same files.

**Cause.** The host was checked once at the start, and not at a reload.

**Fix.** `Credentials` keeps the checked host, and a reload that fails the check keeps the previous files, like any other invalid set.

**Test.** `tests/security/test_credential_files.py`.

**Cost.** None.
