# `audit` skipped a window whose start had expired

Suspected from the code in an independent test, by a model.

## How it showed

Retention passed the first entry of a window while the command ran. It compared none of the window's retained entries, and exited with status 0.

## Fix

The command took `lsn_too_old` for an expired window. It now gets the current retention LSN, leases the first retained entry and repeats the
window from there, as `verify` does. If it cannot, it fails. An entry that starts below the retention LSN has no pages to start from, and is still omitted.

## Test

`test_audit_compares_the_retained_part_of_a_window`.
