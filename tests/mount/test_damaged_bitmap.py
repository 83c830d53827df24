"""A flipped bit in the `bitmap` file of an overlay."""

import contextlib
import os

import pytest

from tests.mount.test_mount import mount, source
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["mount", "source"]


@open_bug("bug-overlay-bitmap-without-checksum")
@pytest.mark.parametrize("flipped_block", [0, 1], ids=["written_block", "unfetched_block"])
def test_flipped_bit_gives_no_wrong_page(source, mount, flipped_block):
    path = mount.mount_point / source.get_table_path("untouched")
    bitmap_path = mount.overlay_directory / "bitmap"
    written_page = b"n" * 8192
    mount.start()
    with path.open("r+b", buffering=0) as file:
        file.write(written_page)
        os.fsync(file.fileno())
    mount.stop()
    bitmap = bytearray(bitmap_path.read_bytes())
    bitmap[bitmap.index(1)] ^= 1 << flipped_block
    bitmap_path.write_bytes(bitmap)

    with contextlib.suppress(RuntimeError, OSError):  # A refusal of the mount or read is correct.
        mount.start()
        content = path.read_bytes()
        check_promise(content[:8192] == written_page, "block 0 lacks the synced write")
        check_promise(b"x" * 100 in content[8192:16384], "block 1 lacks its rows")
