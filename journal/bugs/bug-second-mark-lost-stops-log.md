# A second `node mark-lost` ends a log whose three disks are intact

Found by an independent test of the manual's procedures, by a model. Fixed.

**Symptom.** Two log servers were down, and each was marked as lost. Both commands succeeded without a warning. The servers returned with their disks, but the
log stayed down. The only documented way on is `--from-archive`, which drops unarchived commits.

**Cause.** `src/controller/server_registry.cc` sets `is_lost` without counting the remaining members of each log.

**Fix.** The controller refuses the mark, and names the databases, while a log that counts the server's disk lists a lost disk of another server among its
members or leaving members. Counting two remaining members would not do: the member that replaces the first disk is no voter until it has caught up.
Changes of servers are now serialized, because two edits of one transaction do not see each other. Logs of `NAME-lost-ID` do not count.

`--force` is necessary. If both machines are really gone, another log that has only the second one can need the mark to elect a leader.
`test_lost_log_servers_do_not_confirm_a_reused_name` marks all three servers of a log on purpose, and now passes that option.

**Rejected.** Letting each log ignore a second mark needs no option, but the registration and the recovery rely on a marked disk never counting again.

**Tests.** `test_log_with_three_intact_disks_survives_a_second_mark_lost` in `tests/admin/test_log_server_guards.py`, and
`OnlyOneOfTwoConcurrentLossesOfMembersIsAcceptedWithoutForce` in `src/controller/failover_test.cc`.

**Cost.** A new member that dies before it has replaced a lost one also needs `--force`. The admin API has no such option. A controller of 0.3.0 has no guard, and refuses `--force`.
