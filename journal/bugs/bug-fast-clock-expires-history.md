# A controller whose clock was ahead deleted leased and retained history

Known by reading, and noted in the fault model. An independent test of suspected bugs, by a model, reproduced it. Fixed.

## How it showed

A controller ran for 25 s with a wall clock that was an hour ahead. A lease of 30 minutes was gone, and `restore` of its LSN, 86 s old in a
window of 200 s, failed with `LSN too old`, also after the clock was right again.

## Cause

Samples and leases store wall times, and one reading of the wall clock decided that they had expired. The earlier fixes covered only a clock that
was wrong when it wrote them.

## Fix

Both now use the cluster's time. It advances with the active controller's monotonic clock, each transaction of a term stores it, and the next
term continues from there. So it stands still without a controller, which only keeps history longer.

- Measuring each age in the controller's memory needs no stored value, but nothing would expire if controllers changed more often than the window.
- After a recovery, etcd has no stored time. The wall clock would be a jump by every earlier outage of the cluster, so the controller starts from
  the latest time that the records prove.
- A controller of version 7 would take these times for wall times, and expire early by the same amount. The wall clock therefore stays in use until
  version 8 is active.
- `database retention` converts an expiry to the wall clock. An exact conversion changed by a millisecond from call to call, so it uses whole minutes of lag.

## What remains

The cluster's time starts from the wall clock of the controller that activates version 8.

## Tests

`ClockAheadTest` and `LeaseClockTest.ControllerWithoutStoredTimeContinuesFromTheRecords`, in `src/controller/lease_clock_test.cc`.

## Cost

One more key in each transaction of the controller. A window or lease is longer by each outage of all controllers within it. After a recovery, it
is longer by the time since the cluster's last sample or lease.
