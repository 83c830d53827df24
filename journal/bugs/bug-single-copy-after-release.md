# Damage to an object whose log has been deleted loses its pages

Open. The fault model excludes it, and tests on real processes show it.

## How it shows

A block of a stored layer is damaged after the log's release. Its keys fail with `corruption` for good, and a damaged barrier file fails the whole shard. For inherited layers, that starts at the release or the deletion of the ancestor.
Likewise, an archive object is the only copy of a long tail that the journals have dropped and that its shard cannot flush.

## Cause

The object store has the only durable copy of these bytes.

## Why it is not fixed

No check can restore bytes without redundancy. These options were compared by reading, and none was built.

| Option | Result |
|---|---|
| A second copy of each layer | Doubles the stored bytes and the uploads. A second damaged object then loses the same pages |
| Parity blocks in each file | A new layer format, and no help for a missing object |
| Keep a deleted ancestor's log for its window | Breaks the time within which a deleted database is erased, for records that no branch has |
| Serve a shard without its barrier file | Returns the pages of dropped and truncated relations |
| Keep every unflushed tail in the journals | One shard that cannot flush would stop the appends of all databases on its log workers |
| Correct one flipped bit by the block's CRC-32C | Other damage of a 64 KiB block has the syndrome of one bit once in about 8,000 cases, and the file's CRC, with the same polynomial, then agrees. That would invent bytes |

No fix covers the class. With k copies or parity objects, damage of all k loses the same pages: two databases that differ only in those pages then have equal stores and disks. Redundancy only raises k,
as the object store does itself. The loss is detected, and the reads fail. The second reader agreed for the class. For one damaged object a second copy is a fix, and only its cost is against it.

## Test

`test_flipped_bits_after_the_removal_of_the_log_lose_no_page` is an expected failure.
