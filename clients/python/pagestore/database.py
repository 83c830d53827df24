"""Reads of one database, routed to the shards that own the keys."""

import contextlib
import struct
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import TypeVar

from .announcer import WriterAnnouncer
from .connection import UnansweredError
from .crc32c import compute_crc32c
from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError
from .keys import PAGE_SIZE, SIZE_BLOCK, ForkId, PageKey, format_lsn
from .messages import (
    Error,
    ForkSize,
    GetLogStatus,
    GetPages,
    GetSizes,
    LogStatus,
    OpenWriterReply,
    PageReply,
    ReadTarget,
    Refusal,
    ReplaceWriter,
    Request,
)
from .retry import AttemptLimits
from .route import DatabaseRoute, ShardInfo
from .route_cache import RouteCache
from .wal import LONG_HEADER_BYTES, SHORT_HEADER_BYTES
from .writer import Writer

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")
_RequestFactory = Callable[[ReadTarget, list[PageKey]], Request[list[ItemT | Error] | Refusal]]
_ItemConverter = Callable[[ReadTarget, PageKey, ItemT], ResultT]

# A server sends one reply without interruption, so large ones would delay other readers.
_KEYS_PER_REQUEST = 32
# A read that the shard answers with TIMEOUT has already waited for its LSN as long as it may.
_RETRIED_READ_CODES = TRANSIENT_CODES - {ErrorCode.TIMEOUT}
# The wait of all replicas together. Leaves time for a silent one, within the promised 5 s.
_REPLAY_WAIT_SECONDS = 4.5
# Reads must not depend on the log.
_LOG_STATUS_TIMEOUT_SECONDS = 1.0
_MIN_SEGMENT_SIZE = 1 << 20


@dataclass(frozen=True)
class Page:
    content: bytes  # 8,192 bytes; zeros if the page is absent.
    is_present: bool  # False if the page has no version at the LSN.


def verify_page(target: ReadTarget, key: PageKey, reply: PageReply) -> Page:
    """Raises CORRUPTION unless reply is the answer for this database, key and LSN."""
    relation = key.relation
    identity = struct.pack(
        "<5Q",
        target.database_id,
        relation.tablespace_oid << 32 | relation.database_oid,
        relation.relation_number << 32 | key.block,
        key.fork,
        target.lsn,
    )
    crc = compute_crc32c(reply.page + identity)
    if crc != reply.crc or len(reply.page) not in (0, PAGE_SIZE):
        raise PagestoreError(
            ErrorCode.CORRUPTION,
            f"reply checksum mismatch: key={key} lsn={format_lsn(target.lsn)} "
            f"shard_id={target.shard_id} crc={crc:08x} expected_crc={reply.crc:08x}",
        )
    return Page(reply.page or bytes(PAGE_SIZE), bool(reply.page))


def _validate_key(key: PageKey) -> None:
    relation = key.relation
    numbers = (relation.tablespace_oid, relation.database_oid, relation.relation_number, key.block)
    if min(numbers) < 0 or max(numbers) >= 1 << 32 or not 0 <= key.fork < 1 << 8:
        raise PagestoreError(ErrorCode.INVALID_ARGUMENT, f"a field of key={key} is out of range")


def _convert_size(_target: ReadTarget, _key: PageKey, size: ForkSize) -> int | None:
    return size.block_count if size.exists else None


class _ReplayWait:
    """The time for which replicas may still wait for the LSN of one read."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._remaining_seconds = _REPLAY_WAIT_SECONDS

    @contextlib.contextmanager
    def measure_attempt(self, limits: AttemptLimits) -> Iterator[int]:
        """Yields max_replay_wait_ms, which ends early enough for the refusal to arrive."""
        start_time = time.monotonic()
        call_seconds = limits.get_remaining_seconds()
        call_seconds -= min(call_seconds / 4, 0.05)
        try:
            yield max(0, int(1000 * min(self._remaining_seconds, call_seconds)))
        except UnansweredError:
            start_time += limits.silence_seconds  # A silent replica does not wait.
            raise
        finally:
            self._remaining_seconds -= max(0, time.monotonic() - start_time)


class Database:
    """A read at an LSN reflects every record that ends at or below it.

    Calls follow splits and failovers by themselves. Results are in the order of the keys.
    """

    def __init__(self, routes: RouteCache, announcer: WriterAnnouncer) -> None:
        self._announcer = announcer
        self._routes = routes
        self._segment_size = 0  # 0 until the log has reported it.

    def get_route(self) -> DatabaseRoute:
        """Returns the newest route and map seen so far, without a request."""
        return self._routes.route

    def get_log_status(self) -> LogStatus:
        status = self._routes.call_leader(GetLogStatus(self.get_route().database_id))
        self._routes.update_map(status.map)
        return status

    def get_commit_lsn(self) -> int:
        """The result is at or above every append that was acknowledged before the call."""
        return self.get_log_status().commit_position.lsn

    def open_writer(self, first_timeline: int = 1) -> Writer:
        """Fences the previous writer. An empty log's first record must be on first_timeline."""

        def attempt(limits: AttemptLimits) -> OpenWriterReply:
            route, replaced_epoch = self.get_route(), 0
            while True:
                request = ReplaceWriter(route.database_id, replaced_epoch)
                reply = self._routes.pool.send_request(route.get_leader_address(), request, limits)
                if reply.is_opened:
                    return reply.writer
                replaced_epoch = reply.writer.writer_epoch

        reply = self._routes.call_with_refresh(attempt)
        self._routes.update_map(reply.map)
        writer = Writer(self._routes, reply, first_timeline)
        self._announcer.add_writer(writer, self.get_route())
        return writer

    def get_page(self, key: PageKey, lsn: int) -> Page:
        return self.get_pages([key], lsn)[0]

    def get_pages(self, keys: Iterable[PageKey], lsn: int) -> list[Page]:
        return self._read_keys(list(keys), lsn, GetPages, verify_page)

    def get_block_count(self, fork_id: ForkId, lsn: int) -> int | None:
        return self.get_block_counts([fork_id], lsn)[0]

    def get_block_counts(self, fork_ids: Iterable[ForkId], lsn: int) -> list[int | None]:
        """Returns None for each fork that does not exist at lsn."""
        keys = [PageKey(fork_id.relation, fork_id.fork, SIZE_BLOCK) for fork_id in fork_ids]
        return self._read_keys(keys, lsn, GetSizes, _convert_size)

    def _is_end_of_page_header(self, lsn: int) -> bool:
        if lsn % _MIN_SEGMENT_SIZE != LONG_HEADER_BYTES:
            return lsn % PAGE_SIZE == SHORT_HEADER_BYTES
        if not self._segment_size:
            timeout_seconds = min(_LOG_STATUS_TIMEOUT_SECONDS, self._routes.retry_seconds / 2)
            request = GetLogStatus(self.get_route().database_id)
            with contextlib.suppress(PagestoreError):
                status = self._routes.call_leader(request, time.monotonic() + timeout_seconds)
                self._segment_size = status.cursor.segment_size
        return self._segment_size != 0 and lsn % self._segment_size == LONG_HEADER_BYTES

    def _read_keys(
        self,
        keys: Sequence[PageKey],
        lsn: int,
        make_request: _RequestFactory[ItemT],
        convert_item: _ItemConverter[ItemT, ResultT],
    ) -> list[ResultT]:
        for key in keys:
            _validate_key(key)
        deadline = time.monotonic() + self._routes.retry_seconds
        # PostgreSQL reports such an LSN, which the log reaches only with the next record.
        if self._is_end_of_page_header(lsn):
            page_lsn = lsn - lsn % PAGE_SIZE
            try:
                return self._read_at_lsn(keys, page_lsn, make_request, convert_item, deadline)
            except PagestoreError as error:
                if error.code != ErrorCode.LSN_TOO_OLD:  # lsn can be the first readable one.
                    raise
        return self._read_at_lsn(keys, lsn, make_request, convert_item, deadline)

    def _read_at_lsn(
        self,
        keys: Sequence[PageKey],
        lsn: int,
        make_request: _RequestFactory[ItemT],
        convert_item: _ItemConverter[ItemT, ResultT],
        deadline: float,
    ) -> list[ResultT]:
        results: dict[PageKey, ResultT] = {}
        replay_wait = _ReplayWait()

        def read_missing_keys(limits: AttemptLimits) -> None:
            self._routes.refresh_if_avoided(limits)
            if lsn < self.get_route().retention_lsn:
                self._routes.refresh_route(limits)  # A metadata recovery can have lowered it.
            missing_keys = [key for key in dict.fromkeys(keys) if key not in results]
            for shard, batch in self._group_keys(missing_keys, lsn):
                route = self.get_route()
                target = ReadTarget(
                    route.database_id, shard.id, shard.range, route.map.version, lsn
                )
                read_batch(shard, target, batch, limits)

        def read_batch(
            shard: ShardInfo, target: ReadTarget, batch: list[PageKey], limits: AttemptLimits
        ) -> None:
            def read_from_replica(address: str) -> None:
                with replay_wait.measure_attempt(limits) as wait_ms:
                    request = make_request(replace(target, max_replay_wait_ms=wait_ms), batch)
                    reply = self._routes.pool.send_request(address, request, limits)
                for key, item in zip(batch, self._unwrap_reply(reply, len(batch)), strict=True):
                    if isinstance(item, Error):
                        raise PagestoreError(item.code, item.message, item.reason)
                    results[key] = convert_item(target, key, item)

            addresses = self.get_route().list_replica_addresses(shard)
            self._routes.pool.call_first_available(addresses, read_from_replica)
            replay_wait.reset()

        self._routes.call_with_refresh(read_missing_keys, _RETRIED_READ_CODES, deadline)
        return [results[key] for key in keys]

    def _group_keys(self, keys: list[PageKey], lsn: int) -> list[tuple[ShardInfo, list[PageKey]]]:
        route = self.get_route()
        if lsn < route.retention_lsn:
            retention_text = format_lsn(route.retention_lsn)
            message = f"lsn={format_lsn(lsn)} is below retention_lsn={retention_text}"
            raise PagestoreError(ErrorCode.LSN_TOO_OLD, message)
        keys_by_shard: dict[ShardInfo, list[PageKey]] = {}
        for key in keys:
            keys_by_shard.setdefault(route.map.find_owner(key, lsn), []).append(key)
        return [
            (shard, shard_keys[index : index + _KEYS_PER_REQUEST])
            for shard, shard_keys in keys_by_shard.items()
            for index in range(0, len(shard_keys), _KEYS_PER_REQUEST)
        ]

    def _unwrap_reply(self, reply: list[ItemT] | Refusal, key_count: int) -> list[ItemT]:
        if isinstance(reply, Refusal):
            self._routes.update_map(reply.map)
            raise PagestoreError(ErrorCode.WRONG_SHARD, reply.message)
        if len(reply) != key_count:
            message = f"a shard has answered {len(reply)} of {key_count} keys"
            raise PagestoreError(ErrorCode.CORRUPTION, message)
        return reply
