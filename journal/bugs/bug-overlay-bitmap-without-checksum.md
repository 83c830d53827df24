# A flipped bit in an overlay's bitmap gave a wrong page

**Found by** reading the format.

**Symptom.** A cleared bit reverted a synced write to the store's page. A set bit made an unfetched page read as zeros.

**Cause.** `bitmap` had no checksum.

**Fix.** In version 2 of the overlay, each byte of the bitmap is an aligned cell of 4 bytes with a checksum of the byte and
its offset. A torn write of whole sectors leaves every cell valid, so the order of syncs is unchanged. One checksum for a
segment would need two copies, and one for a sector a read before each write, since segments share sectors. Zeros are
invalid, so the creation writes all cells. A relation file with a damaged cell fails with `EIO`: nothing else records which
blocks were written.

At first, overlays of version 1 kept their format, because a conversion needs free space. Now a mount converts them, and on a full disk
mounts the old format and tries again the next time. It replaces three files by renames: the description, so that 0.2.0 refuses the
overlay; the bitmap; and the description again. After a crash between the last two, the bitmap's size tells its format. A conversion by a
mount that fetches from the cluster also stores the database's name. Damage from before the conversion cannot be detected.

**Test.** `tests/mount/test_damaged_bitmap.py` and `tests/compatibility/test_overlay_upgrade.py`.

**Cost.** The bitmap has 64 KiB instead of 16 KiB for each GiB of relations, and is no longer sparse. The time was not
measured.
