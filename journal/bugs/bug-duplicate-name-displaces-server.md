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

**Tests.** The last four of `tests/admin/test_log_server_guards.py`.

**Cost.** A start at a new address waits 2 s if the former machine is silent. Each health check reads one more key of etcd.

## Two missed siblings

Found by an independent test of this fix, by a model. Fixed.

| Symptom | Cause | Fix |
|---|---|---|
| A refused duplicate that was started again every 2 s, as by the shipped unit, took the name during a restart of its owner. The owner, which had the data, was then refused | The refusal had exit status 1 | It has status 2, after which the unit starts no node |
| Copies of two log servers' configurations, with their `advertise-host`, displaced the originals, and appends failed. The originals still reported that they were ready | A registration with the same address was not probed, because a process that listens would only probe itself | A node whose advertised host differs from that of `listen` probes its advertised address before it listens |

`test_new_server_does_not_displace_a_running_one_of_its_name` checks the status, and `test_copy_that_advertises_the_address_of_its_original_is_refused` the second case.

**Limit.** A duplicate that is started while its owner is down takes the name, also by a supervisor that ignores the exit status. That is the documented replacement of a disk.

**Cost.** Such a node starts 2 s later if its advertised address drops packets while nothing listens.
