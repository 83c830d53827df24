# A flipped bit in an overlay's bitmap gave a wrong page

**Found by** reading the format.

**Symptom.** A cleared bit reverted a synced write to the store's page. A set bit made an unfetched page read as zeros.

**Cause.** `bitmap` had no checksum.

**Fix.** In version 2 of the overlay, each byte of the bitmap is an aligned cell of 4 bytes with a checksum of the byte and
its offset. A torn write of whole sectors leaves every cell valid, so the order of syncs is unchanged. One checksum for a
segment would need two copies, and one for a sector a read before each write, since segments share sectors. Zeros are
invalid, so the creation writes all cells. A relation file with a damaged cell fails with `EIO`: nothing else records which
blocks were written.

Overlays of version 1 keep their format, and have no protection. A conversion would need free space before a mount.

**Test.** `tests/mount/test_damaged_bitmap.py`.

**Cost.** The bitmap has 64 KiB instead of 16 KiB for each GiB of relations, and is no longer sparse. The time was not
measured.
