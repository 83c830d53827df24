# A reload that changes only `controller` restarts a fenced follower

**Found by** an independent test of the connectors, by a model.

**Symptom.** A database has moved to another follower service. The former service gets a further address in `controller`, and SIGHUP. Its follower
fences the successor, which stays stopped, so nothing follows the source once the former host is retired.

**Cause.** `FollowedDatabase::operator==` in `src/cli/follower_configuration.cc` compares the cluster's keys as part of each table, and
`src/cli/follower_command.cc` replaces fenced followers too.

**Fix.** A fenced follower is replaced only if a key of its own table differs. That covers `ca-file` too. A follower that has not yet noticed its fencing is still replaced, so
the replacement inherits its identity, and waits for as long as a follower that has started later runs.

**Test.** `test_fenced_follower_stays_stopped_if_only_the_controller_addresses_change` in `tests/oracle/test_reload_of_fenced_follower.py`. No test covers the inherited identity.

**Cost.** None.
