# An export that began during the validation of a refused import wrote no file

Found by a sporadic failure of `test_export_writes_the_other_files_before_it_fails`, in 1 of 24 runs under load. Fixed.

**Symptom.** `export` failed with the refusal, but without the stored files that the manual promises.

**Cause.** It looked at the validation's state only when it opened the database. If that was `pending`, its first read waited, and got the refusal.

**Fix.** After such a failure it fetches the route, and continues as for a refused database.

**Test.** `test_export_during_the_validation_writes_the_stored_files` in `tests/oracle/test_validation.py` holds the validation with a hook.
