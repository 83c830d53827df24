# A draining log server did not rebuild the replicas of its new disk

Found by an independent test of [the fix that keeps a drain](bug-new-disk-ends-drain.md), by a model. Fixed.

**Symptom.** One of three log servers was drained, and returned with an empty disk. `node wait` timed out with `is replacing a member`. Its logs had two replicas
until `node undrain`, and the stop of a second server failed the appends. After `node mark-lost` that was a regression of that fix, because the new disk had ended the drain.

**Cause.** `replace_member` in `src/controller/placement_repair.cc` chose only among the servers that are not draining, and there was none.
[An earlier fix](bug-drain-blocks-log-repair.md) had covered only the disks of the other servers.

**Fix.** If no other server is available, a member whose disk is gone is rebuilt on the new disk of its own server. The drain continues when a server is added.

**Test.** `test_new_disk_of_the_draining_server_is_rebuilt` in `tests/faults/test_empty_disk_during_drain.py`.

**Cost.** If a fourth server is down at that moment, the replica is copied twice.
