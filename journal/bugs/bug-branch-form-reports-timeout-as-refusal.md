# The branch form reported a timeout as a refusal

Found by the new browser test of an outage of the object store. Fixed.

**Symptom.** It said "Cannot create the branch: signal timed out". The branch appeared when the store returned.

**Cause.** Every exception of the request had the same text.

**Fix.** Without an answer of the server, the text says that the branch may still be created.

**Test.** `tests/admin/test_status_page.py`, `test_branch_without_the_object_store_is_not_reported_as_refused`.
