# One writer could keep a worker's bulk permit for ever

Found by an independent test of the log, by a model. Fixed.

## How it showed

A writer staged 19 MiB of a chunk, and repeated a part of 1 byte every 4 s. Large chunks of other databases got `overloaded` without end.

## Cause

Any part restarted the idle timer, and the permit had no other limit.

## Fix

After 20 s, another log that needs the permit takes it. The former holder's next part fails with `kConflict`, and the client libraries
start the chunk again. Its time doubles with each revocation, so that slow writers which compete all complete. Ignoring repetitions would not
have helped against new parts of 1 byte, and a minimum rate would have refused slow links even without competition.

## Tests

`test_writer_cannot_keep_the_bulk_permit` in `tests/faults/test_log_limits.py` sends both kinds of part.

## Cost

Under competition, a chunk whose transfer takes more than 20 s is sent again. A writer that never completes a chunk can raise its time
to 320 s for each turn, after four revocations.

## Open

`BulkPermitTest` shows that an unfinished chunk refuses that of another database, and is expected to fail. It covers only the first turn. No fix has been attempted.
Letting a writer without revocations take the permit after 20 s would starve a slow writer beside a fast one, which the doubling prevents; a writer that never completes looks like that slow one.
