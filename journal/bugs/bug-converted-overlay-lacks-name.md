# An overlay that `--local-only` had converted never got its database's name

**Found by** an independent test of these fixes, by a model.

**Symptom.** After a later `--copy`, such an overlay of 0.2.0 still did not mount without the cluster, except with `--local-only`.

**Cause.** Only the conversion stored the name, and without the cluster it has no verified one.

**Fix.** Any mount that fetches from the cluster stores a missing name. Storing the unverified name would bind the overlay to a mistyped one.

**Test.** `tests/compatibility/test_overlay_name.py`.

**Cost.** One more read of the description at a mount's start.
