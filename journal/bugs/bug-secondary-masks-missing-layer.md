# A warm replica hides the final `corruption` of a missing layer from the C++ client

**Found by** an independent test of commit 66b9b2b, by a model. Commit da3cc13 has it too.

**Symptom.** A layer object is missing, and its log is released. With a warm replica, the C++ client repeats a read until its deadline, and returns `unavailable`, `timeout` or `corruption`.
With one replica, with Python, or with a zeroed object, the read fails with `corruption` at once.

**Cause.** At a secondary, `get_missing_object_code` yields a key's `kUnavailable`. `check_deferred_damage` [refuses the whole request](bug-secondary-masks-final-corruption.md) only
for `kCorruption`. So `Call::receive_response` still accepts the secondary's reply, and discards the primary's error.

**Fix.** Within one call, the client keeps a replica's `corruption` if a later replica answers a key with `unavailable` and no reason. The secondary's other keys are unaffected.

**Test.** `tests/faults/test_lost_layer_with_warm_replica.py`.
