# One unreadable sector kept a log server from starting

Found by an independent test of the log's leads, by a model.

## How it showed

Reads of 4 KiB of one segment returned EIO. `scrub` failed without a finding, and after a restart the server repeated
`journal_recovery_failed` for ever. The same block filled with zeros was repaired.

## Cause

Recovery and the scrub took every read error for transient.

## Fix

After an error they read block by block. A block is bad if 16 reads of it fail over 1.5 s, each followed by a successful read of another
block of the file. It then counts as zeros, the rules for damaged frames apply, and the file is replaced.

Taking any read error for damage would be unsafe for availability: it makes replicas count as lost, so a brief failure of one device and
one lost disk would stop a log for good. For the same reason the first fix excluded a file without any readable block.

## Tests

`tests/faults/test_bad_journal_sector.py`, with and without a scrub before the restart.

## Cost

A bad block delays the start by about 3 s, and by the time of the failing reads.

## A segment without any readable block

If every read of one segment returned EIO, the server did not start, although its other files were readable and a peer had the entries.

`journal/durable-end` is now the reference for such a file: it is bad if 16 rounds of reads at doubling offsets fail, each followed by a successful
read of that reference. The segment then counts as missing, which the links between segments or that same file reveal, so its replicas are incomplete until
they have caught up. Without a readable `durable-end` the loss of the last segment would go unnoticed, and the start still fails. It also fails, and removes
nothing, if several files are unreadable, which indicates a fault of the device. The next segment skips a sequence number, in case the file returns.

`tests/faults/test_unusable_journal.py` has both cases.
