# A second `node mark-lost` ends a log whose three disks are intact

Found by an independent test of the manual's procedures, by a model. **Open.**

**Symptom.** Two log servers were down, and each was marked as lost. Both commands succeeded without a warning. The servers returned with their disks, but the
log stayed down. The only documented way on is `--from-archive`, which drops unarchived commits.

**Cause.** `src/controller/server_registry.cc` sets `is_lost` without counting the remaining members of each log.

**Proposed fix.** Refuse unless forced if a log would have fewer than two disks that count, and name the databases.

**Test.** `test_log_with_three_intact_disks_survives_a_second_mark_lost` in `tests/admin/test_log_server_guards.py`, an expected failure.
