# A password in `--source` is briefly in the process list

**Found by** a review of the known limits, by a model, and reproduced. **Open; no fix is possible in the program.**

**Symptom.** Every local user can read `/proc/PID/cmdline` between the start of the command and its overwriting of the argument.

**Cause and proof.** The kernel publishes the arguments in `execve`, before any instruction of the program runs. A refusal of the password would come just as late.
`passfile`, `PGPASSFILE` and `PGPASSWORD` avoid it. A second reader, a model, has confirmed the proof. Only the machine's operator can close the interval, by mounting `/proc` with `hidepid`.

**Test.** `test_process_list_never_shows_the_password` in `tests/security/test_passwords_in_usage_errors.py` holds the process in the dynamic linker, and is expected to fail.
