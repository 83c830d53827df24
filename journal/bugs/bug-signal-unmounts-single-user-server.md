# SIGTERM unmounted a mount under a server in single-user mode

Found by an independent test of [the fix that defers the unmount](bug-signal-unmounts-under-server.md), by a model. Fixed.

**Symptom.** The command unmounted at once under `postgres --single`, which then ended with a PANIC.

**Cause.** Such a server writes its negated process ID to `postmaster.pid`, so the command found no process.

**Fix.** It ignores the sign.

**Test.** `test_unmount_waits_for_a_server_in_single_user_mode` in `tests/mount/test_stop_signal.py`.

**Cost.** None.
