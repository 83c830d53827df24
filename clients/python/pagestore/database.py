"""Reads of one database."""

import ctypes
import dataclasses
import struct
from collections.abc import Callable, Iterable
from typing import cast

from .codec import decode_payload
from .errors import ErrorCode, PagestoreError
from .keys import PAGE_SIZE, ForkId, PageKey
from .messages import LogStatus
from .native import (
    FORK_ID_LAYOUT,
    FORK_SIZE_LAYOUT,
    PAGE_KEY_LAYOUT,
    Handle,
    call_function,
    check_text,
    check_unsigned,
    fetch_buffer,
    library,
)
from .route import DatabaseRoute
from .writer import Writer


@dataclasses.dataclass(frozen=True)
class Page:
    content: bytes  # 8,192 bytes; zeros if the page is absent.
    is_present: bool  # False if the page has no version at the LSN.


def _pack_key(key: ForkId | PageKey, layout: struct.Struct, *block: int) -> bytes:
    relation = key.relation
    numbers = relation.tablespace_oid, relation.database_oid, relation.relation_number
    try:
        return layout.pack(*numbers, key.fork, *block)
    except struct.error:
        message = f"a field of key={key} is out of range"
        raise PagestoreError(ErrorCode.INVALID_ARGUMENT, message) from None


def _open_database(client_handle: Handle, name: bytes, database_id: int) -> Handle:
    handle = Handle(library.pagestore_free_database)
    call_function(library.pagestore_open_database, client_handle, name, database_id, handle.output)
    return handle


class Database:
    """A read at an LSN reflects every record that ends at or below it.

    Calls follow splits and failovers by themselves. Results are in the order of the keys.
    """

    def __init__(
        self, get_client_handle: Callable[[], Handle], name: str, database_id: int
    ) -> None:
        self._get_client_handle = get_client_handle
        self._name = check_text("name", name.encode(errors="surrogateescape"))
        self._database_id = check_unsigned("database_id", database_id)
        client_handle = get_client_handle()
        # One attribute, so that concurrent calls cannot pair the handles of different clients.
        self._handles = client_handle, _open_database(client_handle, self._name, database_id)
        self._database_id = self.get_route().database_id

    def get_route(self) -> DatabaseRoute:
        """Returns the newest route and map seen so far, without a request."""
        payload = fetch_buffer(library.pagestore_get_route, self._get_handle())
        return cast(DatabaseRoute, decode_payload(DatabaseRoute, payload))

    def get_log_status(self) -> LogStatus:
        payload = fetch_buffer(library.pagestore_get_log_status, self._get_handle())
        return cast(LogStatus, decode_payload(LogStatus, payload))

    def get_commit_lsn(self) -> int:
        """The result is at or above every append that was acknowledged before the call."""
        lsn = ctypes.c_uint64()
        call_function(library.pagestore_get_commit_lsn, self._get_handle(), lsn)
        return lsn.value

    def open_writer(self, first_timeline: int = 1) -> Writer:
        """Fences the previous writer. An empty log's first record must be on first_timeline."""
        return Writer(self._get_handle(), check_unsigned("first_timeline", first_timeline, 32))

    def get_page(self, key: PageKey, lsn: int) -> Page:
        return self.get_pages([key], lsn)[0]

    def get_pages(self, keys: Iterable[PageKey], lsn: int) -> list[Page]:
        packed_keys = [_pack_key(key, PAGE_KEY_LAYOUT, key.block) for key in keys]
        key_count = len(packed_keys)
        pages, flags = (ctypes.c_char * PAGE_SIZE * key_count)(), (ctypes.c_bool * key_count)()
        arguments = b"".join(packed_keys), key_count, check_unsigned("lsn", lsn), pages, flags
        call_function(library.pagestore_get_pages, self._get_handle(), *arguments)
        return [Page(page.raw, is_present) for page, is_present in zip(pages, flags, strict=True)]

    def get_block_count(self, fork_id: ForkId, lsn: int) -> int | None:
        return self.get_block_counts([fork_id], lsn)[0]

    def get_block_counts(self, fork_ids: Iterable[ForkId], lsn: int) -> list[int | None]:
        """Returns None for each fork that does not exist at lsn."""
        packed_ids = [_pack_key(fork_id, FORK_ID_LAYOUT) for fork_id in fork_ids]
        sizes = ctypes.create_string_buffer(FORK_SIZE_LAYOUT.size * len(packed_ids))
        arguments = b"".join(packed_ids), len(packed_ids), check_unsigned("lsn", lsn), sizes
        call_function(library.pagestore_get_fork_sizes, self._get_handle(), *arguments)
        return [count if exists else None for count, exists in FORK_SIZE_LAYOUT.iter_unpack(sizes)]

    def _get_handle(self) -> Handle:
        """Opens the same database again after close or fork."""
        former_client_handle, handle = self._handles
        if (client_handle := self._get_client_handle()) is not former_client_handle:
            handle = _open_database(client_handle, self._name, self._database_id)
            self._handles = client_handle, handle
        return handle
