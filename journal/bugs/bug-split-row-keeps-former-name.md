# The status page linked a split to the database that had taken its name

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** After a split, a branch and a swap of the two names, the row in Splits kept the name, and so linked to the branch.

**Cause.** The controller stored the name when the split began.

**Fix.** It stores the database's ID, and looks up the name for each listing. A deleted database's splits are omitted.

**Test.** `tests/admin/test_status_page.py`, `test_split_and_parent_follow_a_renamed_database`.
