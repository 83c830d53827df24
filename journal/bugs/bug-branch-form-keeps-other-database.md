# The branch form kept the input and the error of another database

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** Another database's page showed the former name and error.

**Cause.** One form serves all databases, and only a success cleared it.

**Fix.** The form belongs to one database, and is cleared and hidden when the page changes. A late error names its database.

**Test.** `tests/admin/test_status_page.py`, `test_branch_form_takes_another_token_and_is_empty_for_another_database`.
