# A usage error printed the password of a connection string

**Found by** an independent test of upgrades and the operator's tools, by a model. Fixed.

**Symptom.** With an unquoted `--source $SOURCE`, with `--source` for a command that lacks it, or after an option without its value: `The following
arguments were not expected: password=...`. Other errors quoted an `--etcd` URL whose password has a comma, an `--object-store` URL with a signature in its query, and a token that was
given as `token-file`.

**Cause.** The messages of CLI11 and of the value parsers quote their arguments.

**Fix.** Only `--source` and the arguments after `--` accept a value with `password=`, or a URL with a user or a query; any other option refuses it before its parser runs. If the command
line has such a value or `--source`, unexpected arguments are described by their option names. A list is checked before it is split, and a missing credential file whose path looks like a token is not quoted.

Omitting only the arguments with a password was not enough: the shell splits `password = 'a b'` into four.

**Missed at first.** An independent test of this fix, by a model, still got the secret from three inputs. A token was printed in an unknown option, such as `--token`.
Only the first `password` of a value was examined, so `dbname=passwords` hid the keyword. And a list was checked before its split only if it had `://`, which `--etcd` does not need.
[A later test](../independent-test-of-connectors-3.md), by a model, got a token from `-tTOKEN` and from `--token "Bearer TOKEN"`, because only the start of a value was examined. Now the whole argument is.

**Test.** `test_usage_error_omits_the_password` in `tests/security/test_passwords_in_usage_errors.py`.

**Cost.** Those usage errors are less specific. A path with `password=` is refused, and so is a `--subject` that is a URL with `@`.
