# `audit` exited with status 0 although a page was unreadable

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

A page's base was in a lost block, and the retained log had a delta of it. `audit` printed `0 are unreadable`.

## Cause

It skipped a key that was unreadable at the start of a window, and so counted one only in the window in which it became unreadable.

## Fix

It also counts a key that is unreadable at both ends. Pages below the end of a base backup are excepted, because valid WAL can change a missing page
there. A key now counts once for each window that touches it.

## Test

`tests/faults/test_audit_of_damage.py`.
