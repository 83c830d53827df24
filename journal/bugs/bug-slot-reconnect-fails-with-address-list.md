# A failed import leaves its slot if `--source` has a socket and a list of addresses

**Found by** a reading of the [fix for another server's slot](bug-refused-follower-drops-other-slot.md), by a model. It is a regression.

**Symptom.** `--source` has `host=/socket,name hostaddr=,ADDRESS`. A failed import from the first server warns with `slot_not_dropped` and leaves its slot.

**Cause.** `BackupSlot` reconnects with a single host. libpq ignores the empty `hostaddr` of that host, and refuses the two addresses of the connection string.

**Fix.** If the connection to a socket fails, `BackupSlot` tries the unchanged connection string, and uses that connection only if it has the same endpoint.

**Cost.** If an earlier host of such a list has returned meanwhile, the slot still stays, with the warning.

**Test.** `tests/oracle/test_slot_of_other_host.py`.
