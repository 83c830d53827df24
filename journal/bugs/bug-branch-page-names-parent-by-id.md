# A branch's page named its parent by an ID that no other page shows

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** The tile said "Branch of ID 31", also after the parent's deletion.

**Cause.** The route has only the parent's ID, and the API has no lookup by ID.

**Fix.** `/v1/activity` of a named branch has `parent_name`, which is null after the deletion. A token of one database does not get it. A lookup by ID for the page was rejected, because each refresh would have opened the parent's idle shards.

**Test.** `tests/admin/test_status_page.py`, `test_split_and_parent_follow_a_renamed_database`.
