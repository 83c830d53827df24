# A forced recovery erased the only usable metadata of a database

**Found by** an independent reading of the operator's tools, by a model.

**Symptom.** `metadata recover --force` ran on an intact etcd while one database's backup was outdated. It erased etcd, and then could only offer `--abandon`.
With a damaged backup and a complete log, it recovered the database without its backup, so without its name.

**Cause.** The first step of the command read only the cluster's backup. Those of the databases were read after the erasure.

**Fix.** If etcd is not behind the cluster's backup, and the store is neither another one than etcd's nor an older copy, the first step checks the backup of each of etcd's databases,
except the abandoned ones. One that is missing or damaged, or whose layers have been replaced, ends the command with etcd unchanged. The controller can then store it again.

A check with every store was rejected: an older copy rightly lacks the backups of newer databases, and no controller runs on it to repair them.
This check missed [a released log](bug-forced-recovery-misses-released-log.md) and [an older copy from the same term](bug-forced-recovery-refuses-older-copy.md).
It now [covers older copies too](bug-forced-recovery-skips-check-without-markers.md), except for the databases that they predate.

**Test.** `tests/faults/test_forced_recovery.py`.

**Cost.** A forced recovery of a current etcd reads each backup and lists each database's objects once more, one database at a time.
