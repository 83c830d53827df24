# The history of one FSM slot group takes a server above its budget

Found by a reading of [an earlier fix](bug-history-request-exhausts-memory.md), and reproduced on real processes, by models. **Open.**

**Symptom.** 250 heap pages are filled again and again, on a shard server with 128 MiB. A client sends `GetFsmUpdates` with `includes_overwritten` for their whole history. One run each:

| Updates | Requests at once | Peak over the budget, before and after |
|---|---|---|
| 585,000 | 1 | 0.74, 0.77 |
| 2,340,000 | 1 | 0.77, 0.88 |
| 2,340,000 | 4 | 0.88, **1.65** |

`page explain` of a page with 200,000 or 600,000 deltas added at most 0.01, because it starts at the last image.

**Cause.** By reading: the result of one key is built whole and is not charged. Only the number of requests is limited, to 4 for each database.

**Proposed fix.** Refuse a history above a size, or return it in ranges of LSNs, which changes the protocol. Not attempted.

**Test.** None. The excess needs the four replies in memory at once, which depends on timing, and the load takes 30 s.
