# `--time` refused the times that a Debian server logs

Found by an independent test that followed the manual, by a model. Fixed.

**Symptom.** `2027-01-10 00:50:20 GMT` was refused.

**Cause.** Only `UTC` and offsets were formats.

**Fix.** `GMT` is accepted. Other abbreviations, such as `CET`, stay refused, because their meaning depends on the server's `timezone_abbreviations`.

**Test.** `src/postgres/state/state_test.cc`.
