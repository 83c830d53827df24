# Commands for a local cluster aborted in a removed working directory

**Found by** an independent test of fixes, by a model, whose script had removed its own working directory. Fixed.

**Symptom.** `cluster status` ended with `SIGABRT` and `cannot get current path`, even with an absolute directory.

**Cause.** `std::filesystem::current_path` and `absolute` throw there. The `metadata` commands and the certificate authority had the same calls.

**Fix.** They use `make_absolute_path`, which leaves a path unchanged in that case. A new cluster refuses a relative object store there.

**Test.** `tests/cluster/test_removed_working_directory.py`.
