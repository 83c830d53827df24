# A manifest repair dropped the quarantine

Found by an independent test of the quarantine, by a model. Fixed.

## How it showed

One bit of a manifest with an entry was flipped, and the server restarted. The manifest was rebuilt from the log, the page was
served, and `scrub` and `audit` passed.

## Cause

The manifest was the only copy of the entries, and the rebuilt layers were not verified. `metadata recover` likewise skipped a
damaged manifest when it collected the entries.

## Fix

There are two parts, because neither suffices.

- A manifest with a quarantine is stored twice, as `.manifest` and `.manifest-duplicate`. Repair and recovery read both, and scrub
  replaces a missing duplicate. The log cannot reproduce an audit's finding or another shard's failure.
- A rebuild from the log checks every image in the new layers before it installs them. That covers the loss of both objects, the
  manifests of earlier releases, and the pending versions. Queueing the images instead would need memory in proportion to the log.

The other manifests in the store are no source: the collector deletes them. If both objects are lost, findings of the auditor
are lost with them.

## Tests and cost

`test_manifest_repair_keeps_the_quarantine` in `tests/faults/test_quarantine.py`, with one and with both objects damaged.
A shard with a quarantine makes one more request for each manifest. A rebuild from the log replays one page for each image; that
was not measured.
