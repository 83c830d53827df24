# A database copy of a quarantined page was served

Found by an independent test of the quarantine, by a model. Fixed.

## How it showed

A wrong record, `CREATE DATABASE ... STRATEGY FILE_COPY`, a read of the copy, and then the evidence in the source. The copy was
served from the page cache, and retention stored it as an image. Without the read, the copy was refused, and retention stood still
for an hour.

## Cause

Only the replay through a copy barrier checked the source. A cached or imaged value did not say where it came from, and
compaction dropped the barrier.

## Fix

A value that derives from a copy carries the start of its first source's history, also in an image. The manifest keeps the copies
whose barriers have expired, until the destination is dropped. `LayerSet::check_value` follows both back, and checks each source's
entries at the LSN of its copy. A copy from before the failure, or from after the source's next image, is served.

| Option | Outcome |
|---|---|
| Evict the copies from the cache | Misses those that are images already. The evidence can come days after the copy |
| Add an entry for each copy | Needs a read to know whether the source had been replaced by then, and serves the copy meanwhile |
| Check the sources at each use | Chosen |

An entry is neither released by a rebuild nor removed as expired while a copy can derive from it. Retention skips a quarantined
copy at once and keeps its source's history. It could also have marked a copy as materialized after the image had been refused,
if the failure arrived during the read; that is closed too.

## Tests

`test_copy_of_a_failed_page_is_refused` in `tests/faults/test_quarantine.py`, and
`VerifierTest.ExpiredCopiesAreRefusedOnlyIfTheyDeriveFromTheFailedVersion`.

## Cost

Layer version 4 adds one integer to the images of copied keys. In a shard with a quarantine, each read searches the list of copies.
A shard with a copy that it cannot materialize drops no history above it. Copies that release 0.2.0 or earlier has materialized are
recognized only while their barrier exists, and only if they lie within the entry's LSNs.
