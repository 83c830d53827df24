# An unreadable entry of one replica blocked elections

Found by a model's review of [the simulation's journal](../simulation.md), which had accepted it as the price of another fix. Fixed.

## How it showed

One replica alone held an uncommitted entry, on a sector that stayed unreadable. Its log was the best, so every candidate tried to fetch
it, and as a leader it could not replicate it.

## Cause

An entry that fails its checksum and that no peer has is dropped, which makes the replica count as lost. A read error must not do that,
since it may end. Nothing handled one that does not.

## Fix

After 20 s of errors on such an entry, the replica votes like a lost disk, and gives up an appointment. It drops nothing: a later leader
overwrites the entry, and otherwise it is read again after 20 s. Dropping it after the timeout was rejected, because with one other lost disk
the log would stay stopped after the error had ended.

## Tests

`LogProgressTest.UnreadableUncommittedEntryDoesNotBlockElections`. `LogFailoverTest.TransientReadErrorDoesNotCountAsSecondLostDisk` is unchanged.

## Cost

The log is unavailable for those 20 s and the next election.
