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

**On an idle machine,** without a network's latency, in [three alternating runs](compute-read-loops.md#on-an-idle-machine). Each cell has the compute's rates, and then their ratios to those of stock PostgreSQL with a standby.

| | a232e011 | 5b567c86 |
|---|---|---|
| `select-only`, 8 clients, 1/s | 49,521; 48,729; 53,189 (0.89; 0.87; 0.90) | 53,338; 51,719; 49,566 (1.07; 0.96; 0.94) |
| `tpcb-like`, 1 client, 1/s | 614; 629; 704 (0.65; 0.71; 0.77) | 655; 629; 637 (0.73; 0.66; 0.72) |
| `tpcb-like`, 32 clients, 1/s | 5,615; 5,321; 6,021 (0.63; 0.66; 0.74) | 5,814; 5,784; 5,543 (0.73; 0.73; 0.72) |
| Random updates, 32 clients, 1/s | 11,801; 10,668; 11,505 (0.70; 0.69; 0.77) | 13,734; 13,136; 12,376 (0.94; 0.86; 0.84) |
| Bulk load, MB/s of WAL | 153; 142; 135 (0.74; 0.80; 0.75) | 184; 175; 163 (1.00; 0.99; 1.01) |

`tpcb-like` is unchanged, while random updates gain 8 to 23% and the bulk load 20 to 23%. 5b567c86 has every other change too, so these gains cannot be attributed to early appends.

**Left.** It has not run on separate machines, nor by itself on an idle one (323d45bd against 066b5b83), so other gains could hide a loss without latency. The log gets up to about twice as many appends.
A load whose insertions never pause, such as a bulk load beside the commits, still has one flush at a time. Only a change of PostgreSQL can remove that.
