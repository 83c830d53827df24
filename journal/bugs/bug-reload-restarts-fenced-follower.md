# A reload that changes only `controller` restarts a fenced follower

**Found by** an independent test of the connectors, by a model.

**Symptom.** A database has moved to another follower service. The former service gets a further address in `controller`, and SIGHUP. Its follower
fences the successor, which stays stopped, so nothing follows the source once the former host is retired.

**Cause.** `FollowedDatabase::operator==` in `src/cli/follower_configuration.cc` compares the cluster's keys as part of each table, and
`src/cli/follower_command.cc` replaces fenced followers too.

**Proposed fix.** Replace a fenced follower only if a key of its own table differs.

**Siblings.** `ca-file`.

**Test.** `test_fenced_follower_stays_stopped_if_only_the_controller_addresses_change` in `tests/oracle/test_reload_of_fenced_follower.py` is expected
to fail.

**Open.** No fix has been attempted.
