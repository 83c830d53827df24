# `wal follow` aborted when its standard error could not be written

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

With a full disk or a closed terminal, the next progress line ended the process with SIGABRT.

## Cause

`fmt::print` throws after a write error, and nothing caught that.

## Fix

Commands print through `print_text`, which does not throw. A result that cannot be written to standard output now gives exit
status 1; a short one was silently lost before.

## Tests

`tests/oracle/test_follower_faults.py`: `test_follow_continues_without_standard_error`.

## Cost

None.
