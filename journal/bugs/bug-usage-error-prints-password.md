# A usage error prints the password of a connection string

**Found by** an independent test of upgrades and the operator's tools, by a model.

**Symptom.** With an unquoted `--source $SOURCE`, with `--source` for a command that lacks it, or after an option without its value: `The following
arguments were not expected: password=...`.

**Cause.** `CommandLine::run` in `src/cli/command_line.cc` prints the message of CLI11 unchanged, and that message quotes the arguments.

**Proposed fix.** Omit from the message each argument for which `may_contain_password` holds.

**Siblings.** Each seen once: an `--etcd` URL whose password has a comma, an `--object-store` URL with a signature in its query, and a token that is
given as `token-file`.

**Test.** `test_usage_error_omits_the_password` in `tests/security/test_passwords_in_usage_errors.py` is expected to fail.

**Open.** No fix has been attempted.
