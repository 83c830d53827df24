# One durable write for each commit

## Problem

Since [the fix of the damaged last frame](bugs/bug-damaged-last-frame-taken-as-torn.md), each replica wrote its frame and then its durable end before it answered.
Bare writers of 100 KB took 390 us at p50 and 532 at p99 with one write, and 681 and 1,153 with two. The two writes alone exceeded the commit floor.

One disk cannot tell a torn frame from a damaged one without the second write. Three replicas can: a restarted replica votes only in an election that hears
every voter whose disk is not lost, so one intact copy is enough.

## Options

| Option | Outcome |
|---|---|
| A majority, without an end | The original bug. `NO_DURABLE_END` in `spec/election.pml` and `defect.log.commit_without_durable_end` both lose an entry |
| The same, and a replica with an invalid tail counts as lost | A power loss and one lost disk would stop a log. A truncated file has no invalid tail either |
| Take the next frame's `durable_offset` as the end | Free, but it goes with a truncated or missing segment. Recovery still uses it; the commit rule does not |
| Write the end at once, and race it with the third replica | Shortest when a replica is late, but it doubles the writes and replies of a device that is already the limit. Not built |
| **All voters, or a majority with ends; the end is lazy until a voter is late** | Chosen |

- **Three voters at least.** With two, as during the replacement of a lost disk, one more lost disk and one damaged frame would be silent. Such logs keep two writes.
- **Late means 1 ms behind the majority.** I started with 0.5 ms, which is what asking costs. But where replicas share a device, one is late because the device is busy, and the ends add to that.
  While that voter lacks an overdue entry, or was late three times in a row, each entry asks at once. A dead follower thus costs what every commit cost before.
- **A failing end stops the frames.** Otherwise the 10 ms in which the loss of all copies is silent would be unbounded. So does a write of the end that has taken 100 ms.
- A request with the flag is answered only after the end. A second reply would let such entries use the fast rule too; I kept one.

The price: a commit waits for the slowest of three replicas, or for the timeout, and the destruction of all three copies of an entry goes unnoticed if all three servers
stopped within 10 ms of it.

## Evidence

| Check | Result |
|---|---|
| spin, any two damaged or lost disks, 2 epochs | 1.7 million states, no error |
| The same with 3 epochs | 16.2 million states, no error; run once, 1.6 GB |
| Three damaged disks | A lost commit, as the fault model says |
| `commit_rule_test.cc`: a power loss at the acknowledgement, and 61 combinations of damage, with two and with three copies | No shorter log |
| `log_fault_test.cc`, 600 further seeds in each of two modes | No violation |

`tests/faults/test_damaged_journal_tail.py` and the journal's test of the last frame are unchanged. Two tests had used the two writes to get a delay or a rate,
and now get the same from one.

## A second write that remained

An entry that did not fit into its segment was split, and the next segment starts only after the last write of the previous one. All three journals reach that point together,
for one commit in 80 of the main job, so the p99 would still have been two writes. Such an entry now starts the next segment if less than 1/16 of the old one is left. I found this by
reading, and only the simulator shows its gain.

## Results

Single runs on idle VMs with 32 Zen 3 vCPUs, of `main_journal_disk.toml` at 1 GiB: three journals on one disk, everything else in memory. "Quorum" is the median from the proposal to
the commit. Compare only within a group, because the disks differed. The commit floors were 0.9 to 1.3 ms.

| Program | Commit p50; p99, ms | Quorum, us | Write p50; p99, us |
|---|---|---|---|
| Two writes, 268b1873 | 2.17; 12.3 | 1,701 | 472; 2,938 |
| Two writes, compressed, d1b12da2 | 2.14; 4.99 | 1,156 | 421; 1,632 |
| *One VM, 7cf4383e with switches:* | | | |
| One write, late after 0.5 ms, compressed | 1.61; 6.21 | | 552; 2,763 |
| The same with an end before every commit | 1.66; 4.93 | | 400; 1,295 |
| One write, late after 2 ms, compressed | 1.49; 4.09 | | 447; 1,378 |
| One write, 0.5 ms, uncompressed, [validation on another thread](leader-thread.md#validation-on-another-thread) | 1.20; 3.36 | 763 | 435; 1,537 |

**The only direct comparison shows almost no gain,** but the disk was 150 us slower in its run with one write. So the expected 0.3 ms is shown only by the bare writers and the simulator.
The timeout of 1 ms lies between the two measured ones, and was not measured itself. The quorum still takes 330 us more than the median write: the hops to the followers, and the wait for the slowest of three writes.

## Independent test

By a model that did not write the code, in about 20 minutes. It found no lost commit, and one stall.

| Subject | Method | Result |
|---|---|---|
| The commit rule with two and four voters, a late or restarted follower, and a failing end; the spin model against `Leader` and `Election` | Reading | No defect. The model has no change of membership, and no run with both a rollback and damage |
| Unzeroed and recycled segments; torn padding, also in the format of 0.1.0; proposals during a validation on another thread; compression | Reading | No defect |
| Random faults | `log_fault_test.cc`, 150 new seeds from 770000 | No violation |
| A writer on a saturated shared disk, after an outage of the store | A new simulated test | **One append waited 976 ms** for the whole excess backlog, although an upload took 200 ms. Splits and new writers queue behind it |

`ArchivePacer` now admits half an object after each advance of the archive. The backlog still shrinks, and an append waits for one upload.

Not tried: new faults on real processes, such as a stalled `durable-end` or unzeroed segments on a nearly full disk.
