# `database delete` advised dropping another database's slot

Found by an independent test that followed the manual, by a model. Fixed.

**Symptom.** After a rename, the advice named a slot that did not exist, or that of the database which had had the name.

**Cause.** It derived the slot from the present name. The slot has the name at the import, or that of `--slot`.

**Fix.** The cluster does not store the slot's name, so the advice gives the rule and no name.

**Test.** `tests/admin/test_database_commands.py`, `test_deletion_names_no_slot_of_a_later_name`.
