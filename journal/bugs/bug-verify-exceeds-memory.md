# `verify` exceeded its memory limit with many databases

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

`--memory-mib 64` took 700 MiB for 30 copies of one template.

## Cause

Passes were divided by relation number, which copies of a database share. The limit was also applied only after each 8 MiB of
log, which can hold many `FILE_COPY` records.

## Fix

A pass is a range of (number, directory). A relation can depend on the directories that it was copied from, so the first pass
records all copies, and later ones also keep those sources. The limit is applied after each copy. Dividing by block was
rejected, because a free space map page depends on thousands of heap pages. The same case now takes 381 MiB; with distinct
numbers it took 303 MiB before, so most of that is the program and its buffers.

## Tests

`test_verify_divides_copies_of_one_relation_into_passes` in `tests/oracle/test_verify_resources.py`. It bounds the pages of
an average pass, since resident memory varies with the number of cores.

## Cost

More passes, each of which reads the log.
