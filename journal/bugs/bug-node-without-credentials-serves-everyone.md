# A node without `credentials` served every database to every local user

**Found by** a review of the known issues, by a model. **Fixed** by a refusal.

**Symptom.** A node whose configuration lacked the key listened on loopback in plaintext, where every peer has the rights of a node. It logged one warning, and `--check-config` accepted the file.
`PAGESTORE_CREDENTIALS` did not help, because only clients read it.

**Wrong guess.** [An earlier fix](bug-shipped-nodes-trust-local-users.md) added the key to the package's files, and called a file without it an explicit choice. An omission is no choice: it is also what a hand-written file starts as.

**Fix.** The node and `--check-config` exit with status 2 unless the node has credentials or `plaintext = true`. Both together are refused too, so that neither silently overrides the other.
A node whose `etcd` belongs to one of the user's local clusters still takes that cluster's credentials. The start checks again after it has loaded them, because that cluster can stop in between.

**Cost.** A plaintext node needs the new key, which release 0.4.0 refuses as unknown, so a rollback has to remove it. `cluster up --plaintext` passes the option itself.

**Test.** `test_node_needs_credentials_or_plaintext` in `tests/cluster/test_configuration.py`.
