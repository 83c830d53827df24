# SIGTERM unmounted a mount under a running PostgreSQL

**Found by** a review of the project's documents, by a model.

**Symptom.** The command unmounted at once and logged a warning. The server lost its data directory, and needed a crash recovery.

**Cause.** The command looked for `postmaster.pid` only after the unmount.

**Fix.** After SIGTERM or SIGINT, the command logs `unmount_deferred` and keeps serving until the postmaster has exited. A repetition of the signal ends it at once.
The process that `postmaster.pid` names counts only if its working directory is the mount point, so a stale file defers nothing. The command does not signal that process:
it can run as root, and the file belongs to the mount's owner.

**Cost and limit.** A script that stops the mount before the server now waits. A server in another PID namespace is not visible, and is treated as before.

**Test.** `tests/mount/test_stop_signal.py`.
