# Replay errors without evidence are served

Found by a model's review of the [detection rates](../../tools/detection/rates.md). Open; no fix is possible within the store.

## How it shows

With the planted bug `defect.replay.write_wrong_byte` and WAL without digests, reads return wrong pages and no check fails. No
real bug of this kind is known.

## Cause

A stock WAL record says how to change a page, and not what the page is afterwards. Until the page's next comparable image, the only
source for its bytes is redo itself.

| Option | Outcome |
|---|---|
| Replay twice, or audit every read | Finds a lost piece or a bit flip at twice the cost or more, but no bug in redo, which both runs share |
| Compare with PostgreSQL's redo at run time | Needs a PostgreSQL process beside each worker. The oracle tests make this comparison offline |
| Serve only versions with evidence | Refuses nearly every current page |
| Compare an ordinary full-page image with the page before it | Rejected at first, because the image includes its record's change. Now built for the bytes that the record cannot change |

Only `Heap/INPLACE` changes the data of an existing tuple. So the image in any other heap record, which default settings log after each
checkpoint, must have the same bytes from `t_hoff` on for each tuple that both pages have. That is the evidence `tuple_image`; its test is
`test_ordinary_image_is_evidence_against_the_other_tuples`. It costs a second decompression of each such image. Index pages have no such
check, because insertions renumber their items, and splits and deduplication rewrite them.

No check can precede the next image. Take a correct redo function and one with a bug, and a log that ends before any further image of the
page. Both pass every comparison that the log allows, so a store that serves the first must serve the second.

A second model has checked that argument. It holds for one redo function: a second, independent one, as in the table, would detect every bug that the two do not share.

The writer can supply the evidence: digests, `wal_consistency_checking`, or in part `wal_log_hints`.

## Outcome

No program can pass a test of this, so the [fault model](../../docs/architecture.md#assumptions) assumes correct redo. Release 0.3.0 deleted the expected failure
`test_no_read_returns_a_wrong_page`; it is back, with a fixed log in place of a timed workload. `tests/cluster/test_replay_verification.py` tests the detection where evidence exists.
