# A copied `name` displaces a running log server

Found by an independent test of the manual's procedures, by a model. Fixed.

**Symptom.** A new server started with a copied configuration while the server of that name was up, and was taken for a replaced disk. The displaced process
logged nothing, and still reported that it was ready. With two such servers, commits failed. No acknowledged row was missing after a restart of the displaced
servers.

**Cause.** `try_register_node` in `src/metadata/node_registration.cc` accepts a new `disk_uuid` without a check that the registered process is down. That
process does not react to a later incarnation.

**Fix.** A node of any role first probes the addresses of the registration that it would replace, and exits if a healthy node of that name and cluster
answers. That covers a copied data directory too. The check precedes the file `identity`, so the new directory stays usable under another name.
A node that does not answer within 2 s, or a log server with a failing disk, is replaced as before. If it resumes, its `/health/ready` fails with the cause.

**Rejected.** An exit of the displaced process. systemd would restart it until it meets a restart of its replacement, and it would then take the name back with an old disk.

**Remaining.** A refused node that keeps being restarted takes the name while its owner is down, which is the documented replacement of a disk. The owner is then the one that is refused.

**Tests.** The last three of `tests/admin/test_log_server_guards.py`.

**Cost.** A start at a new address waits 2 s if the former machine is silent. Each health check reads one more key of etcd.
