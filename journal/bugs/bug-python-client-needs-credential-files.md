# The Python client needs its credential files again after `close` or `fork`

**Found by** an independent test of [the C interface](../c-interface.md), by a model. Fixed.

**Symptom.** A client has made a call, and its credential files are then removed. Its first call after `close` fails with `unauthenticated: cannot open`.
The pure Python client of earlier releases kept the credentials from its construction.

**Cause.** The wrapper creates a new handle of the C library after `close` or `fork`, and that handle has no former content of the files.

**Attempt.** Creating the handle in the constructor covers only the first call, and gives the client's thread the constructor's network namespace. It was reverted.

**Fix.** The wrapper keeps its last handle, and `pagestore_recreate_client` gives that handle's credentials to the next one. They still follow the files while those
are valid. A child can use the inherited object, because [`fork` waits](bug-fork-during-handshake-deadlocks-child.md) while its mutexes are held.
The files must still be valid for the client's first call.

**Tests.** `tests/clients/test_removed_credential_files.py`, for `close` and for `fork`.

**Cost.** One more function in the C interface.
