# The SLRU check missed a lost segment with more than 2^31 multixact members in use

**Found by** a model that read the check, and then reproduced.

**Symptom.** A backup without WAL lacked the current segment of `pg_multixact/members`. With 2^30 members in use it was refused. With 3 * 2^30 the restore
succeeded, because the replay of a later multixact had created the page again, with zeros for the earlier members.

**Cause.** The check ordered member offsets like transaction IDs, by their signed difference. IDs in use span less than 2^31, but member offsets can span
nearly 2^32. The current segment then seemed to precede the oldest one, and so to have been truncated. For the same reason, a truncated segment
would have been required once the oldest offset was 2^31 beyond it; that case is from reading.

**Fix.** A member's segment is required if its offset lies between the oldest and the next offset.

**Test.** `tests/restore/test_multixact_ranges.py`. Its range is sparse, made by `pg_resetwal`; a dense one has 15 GiB. My first two attempts did not show
the bug, because a restore already refuses a page that is absent, or that follows an absent one in its segment. It needs the first page of a segment, and a later multixact there.

**Cost.** None.

## `cannot truncate up to MultiXact 1` is no bug

A restored server once logged this near a wraparound. The same test file restores and recovers at the four LSNs at which the next multixact ID is 2^32 - 1, 0, 2 and 3,
freezes all databases, creates more multixacts and freezes again. Stock 15.18 logs that message too, at the LSN at which both the next ID and the next offset are 0.
The rows, the oldest multixact and the messages are equal at all four.

At that LSN one entry differs before the restored server's first start: the offset of the unassigned multixact 1 is 1, and stock recovery leaves 0.
The message shows that the restored server has 0 there too once it has started, so the restore is unchanged.
