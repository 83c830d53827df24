# As shipped, a node trusted every local user

**Found by** a review of the known limits, by a model. Fixed.

**Symptom.** A node that was started with the package's configuration served plaintext on loopback, where every peer has the rights of a node.

**Cause.** The files in `deploy/` had no `credentials`.

**Fix.** They name `/etc/pagestore/credentials`, so a node does not start before the installation's step that fills it.

**Not bugs.** `cluster up --plaintext` and an `http://` URL are explicit choices. A configuration without the key was taken for one too, and is [now refused](bug-node-without-credentials-serves-everyone.md). With credentials, an etcd endpoint without a scheme uses HTTPS, and S3 has no default.

**Test.** `test_example_file_requires_credentials` in `tests/cluster/test_configuration.py`.

**Cost.** An upgrade replaces an unmodified configuration file, so such a node needs credentials, or the key removed, before its restart.
