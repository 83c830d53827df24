# One scheduler for a device, an object store or a link

## Problem

At ef6f69b9 background I/O had 7 pacing modules, 11 semaphores and 5 token buckets. Each had a configured rate or count, and none knew the others.
On separate machines, copies of layers took 100 to 174 MB/s from the links that served reads, and nothing let a reply pass them.
A configured rate is too low for an NVMe device and too high for a network disk, so the bound has to come from a measurement.

## Order of operations

| Option | Result |
|---|---|
| Weighted fair queueing inside one window | Not built. A read would wait for a background operation to leave the full window, and then again inside the device |
| Strict priority | Not built. An overload of reads would stop flushes, and so the writer |
| **A class counts only its own and the higher classes against the window, and always gets a minimum share** | Chosen. No class waits for a lower one, and the rule has no state beyond the bytes in progress |

With all four lower classes saturated, reads get 70% of the modelled device, flushes 17%, recovery 8% and background work 5%.

## Size of the window

The figures are from `runtime_test --gtest_filter='IoSched*'`: a modelled device of 1 GB/s and 0.1 ms, in virtual time, with one reader of 8 KB beside 64 MiB of
requested background I/O. They show the control loop, and say nothing about a real device.

| Option | One event loop: background's utilization; read p99 | Four loops that start 200 ms apart |
|---|---|---|
| No window | 100%; 67 ms | Not run |
| Additive increase and multiplicative decrease, by the latency above the least one seen | 99%; 1.7 ms | Shares of 8 to 42%; **35 ms** |
| **The same, and the lower classes drain the queue for 10 of every 200 ms, by the monotonic clock** | 99%; 1.7 ms | Shares of 24 to 26%; 4.1 ms |

The second option failed as LEDBAT does: a late user takes the others' queue for the device's own latency. The wrong guess was that multiplicative decreases would
empty the queue often enough. They do so only if all users decrease together, and a user with an inflated baseline does not.
The drain is BBR's measurement of the minimum round trip, synchronized by the clock instead of by the flows.

A fixed latency target needs no baseline, but an object store whose latency doubles would then fall to the minimum window. With the baseline and its reset after 8 congested
rounds at the minimum, a modelled store of 1 GB/s stays at 100% with 20 to 50 ms, and returns to 97% after a rise to 200 to 230 ms.

Shared memory between the processes of a device, as in `DeviceBudget`, is not needed: each loop sees the others' load as latency.

## Known limits

- Users on different machines do not drain together, so a late one can overestimate the baseline of a shared remote bottleneck.
- The measured latency includes the event loop's delay. A saturated loop therefore shrinks its windows, which also reduces its background work.
- A hit in the kernel's cache would set a baseline near zero, so callers do not report it.
