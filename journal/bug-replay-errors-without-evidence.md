# Replay errors without evidence are served

Found by a model's review of the [detection rates](../docs/integrity.md#detection-rates). Open; no fix is possible within the store.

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
| Compare an ordinary full-page image with the page before it | The image includes its record's change, whose data the record then omits |

The writer can supply the evidence: digests, `wal_consistency_checking`, or in part `wal_log_hints`.

## Test

`test_no_read_returns_a_wrong_page` in `tests/faults/test_undetected_replay_errors.py` is expected to fail.
