# The index of journal entries, packed by range

## Problem

A replica kept a slot of 312 bytes, 456 with its allocations, for each entry in its journal. During an outage of the object store nothing is trimmed, so 8 GiB
[lasted 9 minutes](bugs/bug-unarchived-entries-exhaust-log-memory.md) at 10,000 appends a second.

## Options

| Option | Bytes for each entry | Outcome |
|---|---|---|
| One record for each range; the slots are read from the journal or a spill file | About 0 | Not built. Elections, commits and the sizing of batches read slots synchronously, and would get I/O errors |
| Merge small appends in the writer | Unchanged | Not built. A writer that waits for each commit has nothing to merge |
| **64 slots as columns of differences, compressed with LZ4** | 26, in `slot_index_test.cc` | Chosen. No stored format changes, and no access can fail |

About 10 of the 26 bytes are two CRCs, and 4 the range's own record. The same 8 GiB now last about 90 minutes (computed), in which the journal grows by 25 to 220 GB.
So the limit remains, but is of the order of a disk.

- Only committed entries whose payloads have left the cache are packed, one range for each append. So the commit path and a prompt archiver unpack nothing.
- A range ends at a change of the map or the voters, whose shared pointers it holds once.
- A copied or repaired entry gets a full slot again, which overrides the packed one.
- The replay packs too, or a restart during the outage would exceed the budget. Its records can arrive out of order, so it packs only complete, aligned ranges.
- The last 8 unpacked ranges are cached for each thread. A cache for each log would take 570 MB with 30,000 logs.
- A range has a CRC, because one flipped bit would change 64 slots.

## What remains

A log that stops appending keeps full slots for the entries that were then in the cache. Many logs that each write one burst therefore gain nothing.

## Independent test

By a model that did not write the change. It found no loss and no wrong answer.

- In the simulator, `packed_index_fault_test.cc` overwrites uncommitted entries, flips bits in the journal and restarts servers during an outage, with a small and a large limit for copied tails.
- On real log servers of 128 MiB, 525,000 appends were accepted during an outage. Each server then restarted and rejoined in about 7 s on a loaded machine, and appends continued. Resident memory, sampled every 10 s and after the restarts, was at most 60 MiB. That run did not reach the limit, and read no page back.
- The disk does not always fill first. That run wrote 2.3 KB of journal for each append, so an index of 8 GiB of budget would be full at about 120 GB (computed). The known issue is therefore listed again.
