# An import stored a logged password on a statement's continuation line

Found by an independent test of the import's fixes, by a model. Fixed.

## How it showed

The server log is in the data directory, `log_line_prefix` contains `#`, and a logged `ALTER SYSTEM SET primary_conninfo` has its
value on the second line. The restored log has the password. Without `#` in the prefix, the import removes it.

## Cause

The filter took `#` for the start of a comment, and looked at the following lines only if the setting's name preceded it.

## Fix

A line with a log severity and the word `system` before the name is a logged statement, whatever its prefix, and loses all its continuation
lines. A line that starts with a quote also continues a statement, since a CSV log does not indent. Ignoring `#` altogether could remove an
indented setting or `pg_hba.conf` rule that follows a comment with that name.

## Tests

`tests/oracle/test_multiline_secrets.py`, and the CSV case in `tests/oracle/test_other_backup_files.py`.

## Cost

None. The filter remains a heuristic, and passwords in other logged statements are stored.
