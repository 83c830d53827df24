# After a rename, a database's token was told that the database does not exist

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** The admin API refused the new name, and did not find the former one.

**Cause.** It compared names with the name in the token only.

**Fix.** It looks up the present name by the token's ID, and accepts that name. The former name gets a refusal with the new one. Serving the renamed database under its former name, as the nodes' protocol does, was rejected: after a swap of names, `DELETE` would remove another database than its path names. Each call with such a token costs one more request to the controller.

**Test.** `tests/admin/test_status_page.py`, `test_token_of_a_renamed_database_gets_the_cause_and_the_new_name`.
