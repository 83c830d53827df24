# The search for a branch point aborted a log server

Found by seed 11009675 of the simulator. Fixed. The function is not in any release.

## How it showed

`check failed: index > packed_index_ && index <= get_last_index()` in `SlotIndex`, during the creation of a branch at an earlier LSN. The server's replica of the parent's log was empty by then.

## Cause

The leader reads and decodes the entry with that LSN, and then takes the last timed record from the state of the previous entry. The replica can drop its log between those steps, as after a deletion or a move.
`find_last_timed_record` compared the index only with the replica's base.

## Fix

It also compares it with the commit index, as the search for the entry does, and otherwise reads the entry, which fails with `unavailable`. By reading, the other uses of `get_state` after a wait have such a check.

## Test

`simulated_seed.11009675` aborts without the fix. A later change of its trace can end that, and there is no directed test.
