# The branch form sent a request for each click

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** After two clicks under writes, the new branch's page said that the branch already existed.

**Cause.** The button stayed enabled during the request.

**Fix.** It is disabled until the answer, which also prevents a submission by Enter.

**Test.** `tests/admin/test_status_page.py`, `test_branch_form_sends_one_request`.
