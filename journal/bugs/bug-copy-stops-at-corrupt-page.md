# `mount --copy` stopped a file at its first corrupt page

**Found by** an independent reading of the mount, by a model.

**Symptom.** With one quarantined page, the other pages of its fetch and the rest of its segment, up to 1 GiB, never became local. They would be lost with the lease.
The command logged `copy_retried`, and never `copy_finished`.

**Cause.** Each pass ended a segment at the first failed fetch.

**Fix.** After the intact files, a pass fetches the remaining chunks of each failed segment, and single pages of those that fail with `kCorruption`, and syncs them.
Any other error still ends the segment's pass: an expired LSN would otherwise cost a request for each page.
At first this completed once for each segment and mount, which skipped a page that was repaired while an earlier one stayed corrupt. Every pass now repeats it.

**Test.** `tests/mount/test_copy_with_quarantine.py` and `tests/mount/test_copy_of_repaired_page.py`.

**Cost.** Up to 128 requests for each chunk with a corrupt page. Each later pass makes up to two for each page that is still corrupt, one at a time, and logs their failures.
