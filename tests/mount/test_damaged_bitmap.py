"""Damage to the `bitmap` file of an overlay gives an error, never a wrong page."""

import errno
import os

import pytest

from tests.mount.test_mount import mount, source

pytestmark = pytest.mark.expects_events("overlay_bitmap_damaged")

__all__ = ["mount", "source"]


@pytest.mark.parametrize("damage", ["cleared_bit", "set_bit", "zeroed_file"])
def test_damaged_bitmap_gives_no_wrong_page(source, mount, damage):
    path = mount.mount_point / source.get_table_path("untouched")
    bitmap_path = mount.overlay_directory / "bitmap"
    mount.start()
    initial_bitmap = bitmap_path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        file.write(b"n" * 8192)
        os.fsync(file.fileno())
    mount.stop()
    bitmap = bytearray(bitmap_path.read_bytes())
    offset = next(index for index, byte in enumerate(bitmap) if byte != initial_bitmap[index])
    assert bitmap[offset] == 0b01
    bitmap[offset] = 0b11 if damage == "set_bit" else 0
    bitmap_path.write_bytes(bytes(len(bitmap)) if damage == "zeroed_file" else bitmap)

    mount.start()
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        path.read_bytes()
    mount.stop()
    assert "overlay_bitmap_damaged" in mount.log_path.read_text()
