# Short-lived branches prevent the erasure of a deleted ancestor

Found by an independent stress test, by a model. Fixed.

**Symptom.** A database was deleted while clients created and deleted 6 or more branches of its branch each second. Its log and unshared layers were still in
the object store 150 s later, and each pass logged `database_cleanup_failed`. One pass that succeeds ends it.

**Cause.** `delete_stored_data` in `src/controller/database_lifecycle.cc` needs the references of all descendants. `load_references` in
`src/controller/shared_objects.cc` fails the whole list for one that is deleted, but still in the family, which lasts at least 500 ms. The retry backs off to
60 s.

**Fix.** A deleted branch matters only while a recovery could bring it back. So the visit stores the backup of that deletion itself, and continues.
The collection of a living parent uses the same list.

**Rejected.** Waiting until the branch has left the family. The wait would hold a permit that the branch's own pass needs, and in the last phase the lock of the family.

**Test.** `ShortLivedDescendantsDoNotDelayErasure` in `tests/simulation/branch_test.cc`. In the simulator, every pass meets a deleted branch.
