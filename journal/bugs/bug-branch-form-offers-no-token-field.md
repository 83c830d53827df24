# The branch form refused the printed link's token, and offered no other

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** The link has a `monitor` token. The refusal left no way to enter another.

**Cause.** Only a refused refresh showed the token form.

**Fix.** A refused branch shows it too, names the scope, and keeps the input.

**Test.** `tests/admin/test_status_page.py`, `test_branch_form_takes_another_token_and_is_empty_for_another_database`.
