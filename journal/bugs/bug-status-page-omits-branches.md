# The status page listed 25 branches, and could not branch a database named `..`

Found by an independent test of the status page, by a model. Fixed.

**Symptom.** There was no next page. The form answered "no route has this path".

**Cause.** The page ignored the cursor. A browser removes the segments `.` and `..` from a path, even if they are percent-encoded.

**Fix.** The list has links to its pages. With `-` in the path, the API takes the database from the parameter or member `database`.

**Test.** `tests/admin/test_status_page.py`, `test_every_branch_of_a_database_named_as_a_dot_segment_is_listed`.
