# A read lease outlasted the suspension of its machine

Known from reading, and reproduced on real processes by a model, with a preloaded library in place of a suspension. Fixed for a suspension that the kernel counts.

## How it showed

A shard server's `CLOCK_BOOTTIME` advanced by 60 s while its log servers were down. It still served pages, although the other servers would by then answer `corruption` for a version that had failed.

## Cause

Leases expired on `CLOCK_MONOTONIC`, which stands still during a suspension.

## Fix

They expire on that clock plus the suspended time. The event loop keeps its clock, so no timeout or retention window changes.
The wall clock would also show some pauses of a virtual machine, but only after its correction, and the fault model tolerates any error of it.

## What remains

A clock that is over 10% slow, or that a hypervisor stops without the guest's knowledge. No fix is possible for a holder that answers without a message: take one run in which its clocks stop for a minute
after a grant, and one in which they do not. Its state and inputs are equal until the next reply of a log server, so it gives the same answer, and the second run must serve.
Only a round trip for each read avoids that, which [read leases](../read-leases.md#options) rejected. A second model has checked the argument.

## Tests

`tests/faults/test_read_lease_clock.py`, where `test_lease_ends_on_a_slow_clock` is expected to fail.

## Cost

Each check of a lease reads a clock three times instead of once. It was not measured.
