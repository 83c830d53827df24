# One unreadable sector kept a log server from starting

Found by an independent test of the log's leads, by a model. Partly fixed.

## How it showed

Reads of 4 KiB of one segment returned EIO. `scrub` failed without a finding, and after a restart the server repeated
`journal_recovery_failed` for ever. The same block filled with zeros was repaired.

## Cause

Recovery and the scrub took every read error for transient.

## Fix

After an error they read block by block. A block is bad if 16 reads of it fail over 1.5 s, each followed by a successful read of another
block of the file. It then counts as zeros, the rules for damaged frames apply, and the file is replaced.

Taking any read error for damage would be unsafe for availability: it makes replicas count as lost, so a brief failure of one device and
one lost disk would stop a log for good. For the same reason a file without any readable block still fails the start; the runbook's
replacement of the disk applies.

## Tests

`tests/faults/test_bad_journal_sector.py`, with and without a scrub before the restart.

## Cost

A bad block delays the start by about 3 s, and by the time of the failing reads.

## Still open

If every read of one segment returns EIO, the server does not replace it at its start, although its other files are readable
and a peer has the entries. With only the first block unreadable, the same test passes.
`tests/faults/test_unusable_journal.py` has the expected failure.
