# A node started with an `etcd-client.key` that all users could read

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** The node refused `node.key` with mode 0644, but not this key, which gives full access to etcd.

**Cause.** Only `node.key` and `token` had their modes checked.

**Fix.** The optional key is checked too.

**Test.** `tests/security/test_credential_files.py`.

**Cost.** An installation with such a key needs `chmod 600` before the upgrade.
