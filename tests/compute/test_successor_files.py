"""Compares the files of a compute after a checkpoint with those of its successor.

A difference that the rules below do not allow is state that PostgreSQL has not logged, and that
needs a repair (src/postgres/page-repairs.md). The rules share no code with the store.
"""

import struct
from itertools import zip_longest

from tests.compute.test_page_repairs import run_script
from tests.oracle.comparison import PAGE_HEADER_SIZE, PAGE_SIZE, ZERO_PAGE, index_forks
from tests.oracle.recording import WORKLOAD_PATHS
from tests.restore.restoring import SLRU_DIRECTORIES

SEQUENCE_SPECIAL_SPACE = struct.pack("<Q", 0x1717)
BRIN_RANGE_MAP, BRIN_REGULAR, HASH, GIST, SPGIST = 0xF092, 0xF093, 0xFF80, 0xFF81, 0xFF82
GIN_DELETED, GIN_METAPAGE = 0x04, 0x08
NORMAL_ITEM, DEAD_ITEM = 1, 3

LAST_STATEMENTS = """
    INSERT INTO sequence_rows SELECT FROM generate_series(1, 5);
    SELECT pg_replication_origin_create('loader');
    SELECT pg_replication_origin_session_setup('loader');
    INSERT INTO generic_rows VALUES (0, '');
    BEGIN; SELECT FROM generic_rows FOR SHARE; SAVEPOINT s; UPDATE generic_rows SET id = 1; COMMIT;
"""


def read_forks(directory):
    """Returns the pages of each logged fork, without free space maps."""
    forks = index_forks(directory)
    contents = {
        name: b"".join(path.read_bytes() for _, path in sorted(fork.segment_paths.items()))
        for name, fork in forks.items()
        if not name.endswith("_fsm") and f"{name.removesuffix('_vm')}_init" not in forks
    }
    return {
        name: [content[start : start + PAGE_SIZE] for start in range(0, len(content), PAGE_SIZE)]
        for name, content in contents.items()
    }


def read_slru_files(directory):
    paths = [path for name in SLRU_DIRECTORIES for path in (directory / name).iterdir()]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def get_page_id(page):
    """Returns the last field of an index page, and None for a heap page."""
    special_offset = struct.unpack_from("<H", page, 16)[0]
    return None if special_offset == PAGE_SIZE else int.from_bytes(page[-2:], "little")


def list_items(page):
    lower = struct.unpack_from("<H", page, 12)[0]
    pointers = [pointer for (pointer,) in struct.iter_unpack("<I", page[PAGE_HEADER_SIZE:lower])]
    return [
        (pointer >> 15 & 3, page[pointer & 0x7FFF :][: pointer >> 17] or pointer & 0x7FFF)
        for pointer in pointers
    ]


def mask_tuple(item):
    """Clears the command ID and the hint bits."""
    infomask = struct.unpack_from("<H", item, 20)[0] & ~0x0C20
    if infomask & 0x0300 != 0x0300:
        infomask &= ~0x0300
    return item[:8], item[12:20], infomask, item[22:]


def describe_page(page):
    """Returns the content that a query can depend on."""
    lower, upper, special_offset = struct.unpack_from("<3H", page, 12)
    page_id, special_space = get_page_id(page), bytearray(page[special_offset:])
    if upper == 0:
        return None
    if page_id is None:
        items = list_items(page)
        masked = [mask_tuple(item) if state == NORMAL_ITEM else item for state, item in items]
        return (page[10] & 0x04, [state for state, _ in items], masked) if items else None
    if len(special_space) == 16:  # B-tree, hash and GiST have garbage flags and dead items.
        special_space[-4] &= ~{HASH: 0x80, GIST: 0x14}.get(page_id, 0x60)
        if page_id not in (HASH, GIST):
            special_space[-2:] = bytes(2)  # The cycle ID of VACUUM.
        pointers = struct.iter_unpack("<I", page[PAGE_HEADER_SIZE:lower])
        pointers = [
            bits & ~(2 << 15) if bits >> 15 & 3 == DEAD_ITEM else bits for (bits,) in pointers
        ]
        return pointers, page[upper:special_offset], special_space
    if page_id == SPGIST and special_space[0] & 0x01:
        return page[PAGE_HEADER_SIZE:][:4]  # The rest of the metapage is a cache.
    if page_id == SPGIST and lower == PAGE_HEADER_SIZE:
        return None  # A new page is logged with its first tuple.
    if page_id < 0x100 and page_id & GIN_DELETED:
        return page_id
    if page_id in (BRIN_RANGE_MAP, GIN_METAPAGE):
        return page[PAGE_HEADER_SIZE:]
    return page[PAGE_HEADER_SIZE:lower], page[upper:]


def is_allowed_difference(name, old_page, new_page, new_pages, copy_prefixes):
    if name.endswith("_vm"):
        old_bits, new_bits = (int.from_bytes(page[24:], "little") for page in (old_page, new_page))
        is_copy = name.startswith(copy_prefixes)
        return new_bits & ~old_bits == 0 if is_copy else new_bits == old_bits
    if old_page.endswith(SEQUENCE_SPECIAL_SPACE):  # With log_cnt=0, it has the last logged value.
        return old_page[10:] == new_page[10:] or list_items(new_page)[0][1][-9:-1] == bytes(8)
    if describe_page(old_page) == describe_page(new_page):
        return True
    summary_pages = (page for page in new_pages if get_page_id(page) == BRIN_REGULAR)
    return (
        get_page_id(old_page) in (BRIN_RANGE_MAP, BRIN_REGULAR)
        and name.startswith(copy_prefixes)
        and not any(map(list_items, summary_pages))
    )


def test_successor_has_the_files_of_its_predecessor(create_database, start_compute):
    create_database()
    settings = {"autovacuum": "off", "track_commit_timestamp": "on", "max_prepared_transactions": 4}
    settings |= {"allow_in_place_tablespaces": "on", "max_locks_per_transaction": 1024}
    compute = start_compute(cache_mib=1024, **settings)
    compute.run_sql("CREATE DATABASE seed STRATEGY FILE_COPY")
    for path in WORKLOAD_PATHS:
        if path.stem not in ("databases", "tablespaces"):  # Each has several full checkpoints.
            run_script(compute, path.read_text(), "seed")
    compute.run_sql("CREATE DATABASE tenant TEMPLATE seed STRATEGY WAL_LOG")
    run_script(compute, LAST_STATEMENTS + "CHECKPOINT")
    [(oid,)] = compute.run_sql("SELECT oid FROM pg_database WHERE datname = 'tenant'")
    [(next_id,)] = compute.run_sql("SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int")
    old_forks, old_files = read_forks(compute.mount_point), read_slru_files(compute.mount_point)
    compute.stop()
    compute.start(cache_mib=1024, settings=settings)
    new_forks, new_files = read_forks(compute.mount_point), read_slru_files(compute.mount_point)

    assert sum(map(len, old_forks.values())) > 5000
    differences = [
        (name, block)
        for name in sorted(old_forks | new_forks)
        for block, pages in enumerate(
            zip_longest(old_forks.get(name, []), new_forks.get(name, []), fillvalue=ZERO_PAGE)
        )
        if pages[0] != pages[1]
        and not is_allowed_difference(name, *pages, new_forks.get(name, []), f"base/{oid}/")
    ]
    # The start has aborted the later IDs.
    old_files["pg_xact/0000"] = old_files["pg_xact/0000"][: next_id // 4]
    assert len(old_files) == len(SLRU_DIRECTORIES)
    differences += [
        path
        for path, content in old_files.items()
        if not new_files[path].startswith(content.rstrip(b"\0"))
    ]
    assert differences == []
