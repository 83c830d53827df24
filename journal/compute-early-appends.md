# Commits overlap by appends from the WAL buffers

**Problem.** With 64 clients on separate machines, a compute sent 178 appends a second, one at a time, and ran `tpcb-like` at 0.46 of the rate of stock PostgreSQL with a synchronous standby.

PostgreSQL holds `WALWriteLock` from its `pwrite` to the end of its `fdatasync`, and the compute may not end that call before the log has answered. So the clients form two groups: one waits for its flush, and the other for the lock.
The counts show it exactly: 16 clients had 8.0 commits in each flush, and 4 clients had 2.0. Each transaction takes two append latencies. A stock primary waits for its standby outside that lock, and takes one.

## Options

| Option | Result |
|---|---|
| End the sync at once, and let the compute act as a synchronous standby | Rejected. A cancelled or terminated wait makes the commit visible, `synchronous_commit = local` skips it, and logical senders decode what is flushed. No other point between the flush and visibility can be blocked from outside |
| The same, and block the write of the cancellation's warning to the server's log | Rejected: `log_min_messages` removes that write |
| `commit_delay` | Joins the groups if it exceeds the time between a client's commits. It needs tuning to both that time and the latency, does nothing with fewer than `commit_siblings` clients, and lengthens every other flush. Measured below |
| **Append the waiting records from the WAL buffers during the running flush** | Every sync still waits for the log, so nothing about visibility changes. Below |

**Wrong guess:** that sending early cannot help, because the next flush covers the last record before its start, and so needs a whole latency anyway. That holds only if insertions never pause.
But each flush releases its clients together, so their next records come in one burst. A client's cycle then takes the burst and one latency.

## Design

- The buffers' address is the source of the flusher's `pwrite`, from `/proc/PID/syscall`, and `process_vm_readv` reads on from there. That needs no layout of any PostgreSQL version.
- The address is taken again for each flush. One that is kept would leave the ring when that wraps, and could reach shared buffers, where a user can forge a WAL page. A fresh one can only run into the page after the ring, which has no valid header.
- Records count if their CRCs and links are valid, and two consecutive reads are equal. That excludes a race with an insertion, and also detects the pause. They then pass through the parser like a write, whose later repetition must match.
- A flush polls only if another process has made the previous one, so a single client pays nothing.
- Polls took 0.2 to 0.4 ms of CPU time for each flush on this machine, and cost up to 14% when PostgreSQL saturated it. So each 4 consecutive flushes without a gain skip one more.
  A first version doubled the skip after each failure, and lost most of the gain of `tpcb-like` with contended rows: 115 and 134 transactions a second, against 205 and 204 without any skip, and 103 to 128 without polls.

## Result

This kernel has no `netem`, so a temporary change delayed each acknowledgement within the compute. PostgreSQL 18, pgbench at scale 15 and the cluster shared 4 CPUs of a machine with a load average of 50 to 85.
The variants alternated in runs of 2 s in one server, so single figures are noisy. A delay of 40 ms models a machine whose CPU time is small beside the latency. Transactions a second:

| Delay, ms | Script, clients | Before | `commit_delay` of a quarter of the delay | Early appends, without skips | Before, in a later batch | As committed |
|---|---|---|---|---|---|---|
| 40 | `simple-update`, 2 | 22; 24 | 24; 25 | 38; 35 | | |
| 40 | `simple-update`, 32 | 341; 359 | 484; 513 | 623; 626 | 341; 344 | 512; 570 |
| 40 | `tpcb-like`, 32 | 109; 128 | 190; 169 | 205; 204 | 113; 119 | **87**; 175 |
| 5 | `simple-update`, 4 | 245; 262 | 245; 244 | 414; 434 | 199; 235 | 331; 342 |
| 5 | `simple-update`, 16 | 963; 1,000 | 1,455; 1,178 | 1,569; 1,427 | 833; 931 | 1,244; 1,285 |
| 5 | `tpcb-like`, 16 | 524; 511 | 675; 696 | 675; 846 | 407; 557 | 727; 836 |
| 0 | `simple-update`, 32 | 2,698; 2,950; 2,535; 3,121 | | 2,528; 2,532; 2,552; 2,782 | 4,854; 3,224 | **3,337**; 3,204 |

With a latency, the gain is 1.4 to 1.8 times in all pairs of the committed version but one. An open loop of 300 commits a second with 5 ms had mean latencies of 16.3 and 12.5 ms against 13.2 and 16.1, which shows nothing.

**Left.** It has not run on separate machines or on an idle one, and the last row does not exclude a loss without latency. The log gets up to about twice as many appends.
A load whose insertions never pause, such as a bulk load beside the commits, still has one flush at a time. Only a change of PostgreSQL can remove that.
