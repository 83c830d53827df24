# A password in `--source` was in the process list

**Found by** a review of the known limits, by a model, and reproduced. **Fixed** by a refusal.

**Symptom.** Every local user could read the password in `/proc/PID/cmdline` until the command had overwritten it. Under `sudo` or a shell wrapper, the parent process showed it for the whole run.

**The wrong proof.** This file said that no fix is possible, because the kernel publishes the arguments before the program's first instruction, so that a refusal comes just as late. That holds for one call.
But a refused command line does not end up in a script or a unit, which would show the password at every start. Overwriting it also hid the problem from the author of the script.

**Fix.** A `--source` for which libpq reports a secret option that is not empty (`password`, `sslpassword`) is a usage error that names `passfile`. The overwriting is deleted.
libpq parses the value, so URIs, escapes and spaces need no rule here. A search for the text `password=` would have missed `pass%77ord=` and `user:secret@`.
A string that libpq cannot parse fails later, with a message that does not quote it. The follower's file may still contain a password, because it is no argument.

**Tests.** `test_source_with_a_password_is_refused` in `tests/security/test_passwords_in_usage_errors.py`. It replaces a test that held the process in the dynamic linker, which no program can pass.
