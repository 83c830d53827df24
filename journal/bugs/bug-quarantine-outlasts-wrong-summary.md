# A page stays quarantined although only a summary had its wrong image

Found by an [independent test of summary layers](../independent-test-of-summary-layers.md), by a model, with a planted replay defect. Open.

## How it shows

Replay has a bug while a merge writes a summary, so the summary has wrong images. The bug is then fixed, and `audit` quarantines those pages.
The log and the layers yield the right pages, but the rebuild of the keys does not end their quarantine. They fail with `corruption` until their next
full-page image, and `scrub` lists them as not repaired. In two runs with 19 wrong pages, 14 and 19 stayed refused.

## Cause

`Repairer::rebuild_keys` replays a key at the failure's `last_lsn` before and after it replaces the key's pieces, and ends the quarantine only if the two values differ.
That assumes that the first replay reproduces the value that has failed. With summaries it can already be right:

- **The summary has been removed.** The test deletes it. The rebuild of any other key removes it too, and the findings of one audit can fall into several rebuilds.
- **A read at `last_lsn` does not select the summary,** and the audit has got the wrong page from the page cache, which a later read had filled from the summary.
  This is inferred from the LSNs of the run in which no page was repaired, and has no test.

## A wrong image outlasts the fix of replay

A plain merge of unexpired history creates an image after 256 deltas, but a summary does so for every page with a base and a delta. After the same defect and a restart without it,
release 0.4.0 served all 100 pages correctly, and this code 81. If the pages were first read at an older LSN, all were right, probably from the page cache, and `audit` found nothing.

So a release that fixes a bug in redo should discard the summaries that earlier releases have written. That does not help once retention has merged one into the oldest layer.

## Why it is open

A finding does not identify the value that has failed. With a hash of it, the rebuild could compare the new value with that hash, which changes the format of findings.
A second comparison at the end of the log would miss the first cause, and could release a version that is still wrong at `last_lsn`.

## Test

`test_quarantine_ends_after_the_removal_of_the_summary_with_the_wrong_image`. It passes if the summaries are not deleted.
