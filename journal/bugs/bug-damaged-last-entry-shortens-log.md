# A last entry that was damaged on all replicas shortened the log without an error

The [one-write commit](../one-durable-write.md) of release 0.3.0 introduced it, and stated it as an assumption. An independent test of
suspected bugs, by a model, reproduced it. Fixed.

## How it showed

All three log servers were killed right after an acknowledgement, and one bit of that entry was flipped on each disk. The commit LSN
fell from 0/10040C8 to 0/1002078, and nothing reported it. Release 0.2.1 stopped that log.

## Cause

An entry that all three voters had synced was acknowledged before any durable end covered it. Above its end, a journal takes an invalid
frame for a write that a power loss has interrupted.

## Fix

An entry is acknowledged only when the durable ends of a majority cover it, as in 0.2.1. The unanimous rule, the timer for late voters
and their state are deleted. The messages are unchanged, so the rule holds for each log as soon as its leader is upgraded.

I looked for a cheaper rule that still needs no operator after a plain power loss:

| Rule | Why it fails |
|---|---|
| Stop if the last frame is invalid on all replicas | A power loss during the write leaves exactly that. And a truncated file has no invalid frame |
| A checksum for each sector, to tell a torn frame from a flipped bit | It covers flips, but not a zeroed sector, a lost write or a truncation, which equal a write that never happened |
| All three have synced, and one has its end | That replica counts as the one lost disk that an election tolerates |

With one write, the disks after an acknowledged and destroyed entry can be byte for byte those after a power loss before the write. So some second
write must precede the acknowledgement, and on two disks, because one may be lost.

## Tests

- `CommitRuleTest.PowerLossAndDamagedDisksNeverShortenTheLog` now tries all 125 combinations of damage, including those without an intact disk.
  It no longer requires a log with two damaged disks to continue: both now detect their damage, and the log stops, as documented. `LogContinuesFromTheOnlyIntactCopyOfAUnanimousEntry` has those cases as an expected failure.
- `CommitRuleTest.DestructionOfEveryCopyStopsTheLog` no longer waits before the power loss.
- The three tests of the number of writes expect two. `WriterThatSaturatesTheDiskWaitsOnlyForAWorkingArchive` gets its commit of 2 ms from two writes of 1 ms.
- `BackpressureTest` and `LeaderWhoseFollowersAnswerLateAsksForNoSuccessor` again have the parameters of release 0.2.1.
- Both tests of a shared disk first failed for a reason in the product: the meter of the disk's load ignored the writes of the end, and so saw a saturated disk as half idle.
- `spec/election.pml` holds with three damaged disks, and fails with `UNANIMOUS_WITHOUT_END`. The model lacked that the record which clears a
  replica's incomplete flag follows its entries in the journal.

## Cost

Each commit takes two consecutive durable writes instead of one, and waits for the two fastest replicas instead of all three. The changelog has the measurement.
