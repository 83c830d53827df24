# `verify` and `audit` failed when the log's start was released

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

Both exited with "index=1 is below first_index" on a healthy database.

## Cause

`verify` leased the retention LSN only if the log had been released before. `audit` tolerated old LSNs in page reads, but not
in reads of the log.

## Fix

`verify` always leases the retention LSN. That alone does not suffice, because the log below a leased LSN can still be
released, so it also starts again if the log's start has advanced. `audit` continues at the new start.

## Tests

`test_command_succeeds_although_the_log_leaves_the_window` in `tests/oracle/test_verify_resources.py`.

## Cost

Each `verify` holds retention until 20 s after its end. A restart repeats the finished passes.
