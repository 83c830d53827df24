# The libraries refuse the first segment file of a new timeline

**Found by** an independent test of the timeline checks, by a model.

**Symptom.** A standby is promoted, and a writer appends its unfinished segment file. The C++ library fails with `invalid WAL` and `other content after that`.
Python appends all records and then reports a gap, if the WAL ends in the page of the promotion.

**Cause.** In that file, PostgreSQL 15 fills all later pages with copies of the promotion's page, with its former timeline and its LSN.
`WalTailChecker::is_page_outdated` accepts only a page whose stated LSN has the page's own offset in the segment.
Python's `check_unused` takes the timeline from page headers only, so it does not know that an end-of-recovery record has raised it.

**Fix.** `is_page_outdated` also accepts a page of a former timeline that states a page's LSN below the end of the WAL. Python takes the timeline from a shutdown checkpoint
or an end-of-recovery record, as `RecordReader` does. That also covers a torn record that starts in the page of the promotion.

**Cost.** One comparison for each record in Python.

**Test.** `tests/oracle/test_library_append_after_promotion.py`.
