# A damaged earlier version made a page with an intact image unreadable

Found by an independent test of [an earlier fix](bug-read-skips-evidence-in-damaged-layer.md), by a model. No release had it. Fixed.

## How it showed

A block was damaged after the log had released it, and one of its pages had a later full-page image. Reads at and above that image
succeeded at first. They failed after a `scrub` of layers of release 0.2.0, or after a split.

## Cause

The image is evidence against the damaged version, so its check cannot finish, and since that fix a read fails if a check that it awaits does.
Two paths awaited checks that could not affect their version:

- The scrub queued the image without the mark that it describes only earlier LSNs.
- A sealed shard's successor checked every pending version of the page, at any LSN and in any database.

## Fix

Ingest and scrub derive the mark with one function. A sealed shard sends the LSN of its read. The successor skips images at or below
that LSN, and other databases unless one of the two is the source of a copy. Ignoring the error again would have served contradicted versions.

## Tests and cost

`SlowVerifierTest.ScrubKeepsAnImageReadableWhileItsPreviousVersionIsMissing`, and `tests/faults/test_damaged_earlier_version.py`.
The request between shards has one more field. If a database has been copied, a damaged version of one of its pages can still
fail a sealed shard's reads of that page number in other databases, until the repair or the end of its hour.
