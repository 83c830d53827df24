# A list of forks is slow after long outages

Found by [the promise check](../independent-test-of-promises-with-standbys.md), by a model, in `long_outages` with seed 2806. **Open.** The answer was right.

## How it shows

One list of forks at the newest LSN took 12.7 s, against the limit of 5.5 s. It started 15 s after the last fault. The faults before it were outages of etcd and a shard server of 26 s each,
an outage of the object store, a full disk and a partition. Shard servers had 192 MiB of memory and disks of 200 MiB.

Meanwhile 84 reads and 65 appends of that database started, and none took over 1.4 s. The creation of a branch of that database, which took 45 s, ended after the call's start.
Seven reads of another database, which had started within 2 s of the last fault's end or during it, took 17 to 21 s. The rules permit those.

## Cause

Not traced: no server logged an event for it. Lists of forks now [wait for memory](../memory-account.md) instead of being refused, which is the first thing to examine.
The cores were overloaded, and the profile was not run with 0.4.0 for a comparison.

## Test

None, because the failure depends on the timing of real processes.
