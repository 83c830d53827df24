# `node wait` waited for a controller, and `node drain` did not report remaining replicas

**Found by** an independent test that followed the manual, by a model.

**Symptom.** `node wait c1` waited for an hour for a server to register under a controller's name. The drain of one of three log servers exited with 0, and only a column showed that it had moved no replica.

**Cause.** The first command consulted only the list of servers. The second returns when nothing more can move.

**Fix.** `node wait` refuses the name of a registered controller. `node drain` prints the remaining count and its cause to standard error. Its exit status stays 0, because a drain of the leaderships
before a restart is a documented use.

**Cost.** One more request if the name is no server's.

**Test.** `test_wait_refuses_a_controller` and `test_drain_reports_the_replicas_that_remain` in `tests/admin/test_node_commands.py`.

**A lead that did not reproduce.** `shard migrate --to` with the shard's warm replica, while another migration is held at `hold.migration.ready`, was said to succeed without moving the primary.
In four runs the target became the primary. The controller does report success early, but the command then reads the route and migrates again from the new primary.
