# Open: after a split, a damaged earlier version fails the copy of an intact page

Found by an independent test of these fixes, by a model. The author of [an earlier fix](bug-damaged-version-fails-later-image.md) had predicted it
from the code.

## How it shows

A layer block with an old version of a page is damaged, and the log has released its range. The page gets an intact full-page image, and then
`CREATE DATABASE ... STRATEGY FILE_COPY` copies it. Both pages are readable. After a split, the sealed shard still serves the original at that LSN,
but fails the copy with `needs the verification results of later_shard_id`. No answer is wrong.

## Cause

For a pending version in another directory, `Verifier::verify_keys` asks only whether either directory has ever been copied. So it waits for a
check that needs the damaged block, although that check affects only the LSNs below the image, which precedes the copy.

## Options

Skip a version with `affects_only_earlier_lsns` in the source directory unless a copy precedes it. This has not been tried.

## Test

`tests/faults/test_damaged_version_before_copy.py` is expected to fail.
