# One recovery attempt with an outdated store blocked all later ones

**Found by** an independent test of the durability and mount fixes, by a model.

**Symptom.** `metadata recover` was first given an outdated copy of the store. With the right store it then failed even with
`--force`: the nodes exited with "the object store is not this cluster's".

**Cause.** A regression. The second run continued the unfinished recovery, whose identity object was only in the copy.

**Fix.** A recovery is continued only in a store that has its identity object, and otherwise begins again. That needs
`--force` if nodes have joined it, since the second store may be the wrong one.

**Test.** `tests/faults/test_recovery_after_wrong_store.py`. It does not cover joined nodes. No cost.
