# Short-lived branches prevent the erasure of a deleted ancestor

Found by an independent stress test, by a model. **Open.**

**Symptom.** A database was deleted while clients created and deleted 6 or more branches of its branch each second. Its log and unshared layers were still in
the object store 150 s later, and each pass logged `database_cleanup_failed`. One pass that succeeds ends it.

**Cause.** `delete_stored_data` in `src/controller/database_lifecycle.cc` needs the references of all descendants. `load_references` in
`src/controller/shared_objects.cc` fails the whole list for one that is deleted, but still in the family, which lasts at least 500 ms. The retry backs off to
60 s.

**Proposed fix.** On that refusal, wait until the descendant has left the family, and continue. Delete `log/`, which is never shared, before the list. Sibling:
the collection of a living parent uses the same list, and logged `retention_failed`.

**Test.** None, because any pass can succeed by chance. A creation that is held at `hold.branch.stored` also delays the erasure, but logs no such failure, so
it does not show this cause.
