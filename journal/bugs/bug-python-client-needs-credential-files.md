# The Python client needs its credential files again after `close` or `fork`

**Found by** an independent test of [the C interface](../c-interface.md), by a model. **Open.**

**Symptom.** A client has made a call, and its credential files are then removed. Its first call after `close` fails with `unauthenticated: cannot open`.
The pure Python client of earlier releases kept the credentials from its construction.

**Cause.** The wrapper creates a new handle of the C library after `close` or `fork`, and that handle has no former content of the files.

**Attempt.** Creating the handle in the constructor covers only the first call, and gives the client's thread the constructor's network namespace. It was reverted.

**Test.** `tests/clients/test_removed_credential_files.py` is expected to fail. It covers `close`.
