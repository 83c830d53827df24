# After a split, a damaged earlier version fails the copy of an intact page

Found by an independent test of these fixes, by a model. The author of [an earlier fix](bug-damaged-version-fails-later-image.md) had predicted it
from the code.

## How it shows

A layer block with an old version of a page is damaged, and the log has released its range. The page gets an intact full-page image, and then
`CREATE DATABASE ... STRATEGY FILE_COPY` copies it. Both pages are readable. After a split, the sealed shard still serves the original at that LSN,
but fails the copy with `needs the verification results of later_shard_id`. No answer is wrong.

## Cause

For a pending version in another directory, `Verifier::verify_keys` asks only whether either directory has ever been copied. So it waits for a
check that needs the damaged block, although that check affects only the LSNs below the image, which precedes the copy.

## Fix

The check now follows the copies that lead to the key. A version in one of those sources counts only if the copy precedes its image, or the image
describes the page after its record. Skipping it unless any copy precedes it would have failed again for a template that is copied twice.
A version elsewhere counts if its directory shares a source with the key. The old condition missed that for two copies of one template.

## Test

`tests/faults/test_damaged_version_before_copy.py`. The case of two copies has no test in a sealed shard.
