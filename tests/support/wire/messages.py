"""The requests of a client and their replies. Field order is the wire format."""

from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from pagestore.errors import ErrorCode, ErrorReason
from pagestore.keys import PageKey
from pagestore.messages import DatabaseSummary, LogStatus, WalChunk, WalCursor
from pagestore.route import DatabaseRoute, HashRange, ShardMap

ReplyT = TypeVar("ReplyT")


class Request(Generic[ReplyT]):
    """A subclass declares its frame type as a class argument."""

    frame_type: int
    reply_type: Any

    def __init_subclass__(cls, frame_type: int) -> None:
        super().__init_subclass__()
        cls.frame_type = frame_type
        cls.reply_type = vars(cls)["__orig_bases__"][0].__args__[0]


@dataclass(frozen=True)
class Error:
    code: ErrorCode
    message: str
    reason: int = ErrorReason.NONE


@dataclass(frozen=True)
class GetRoute(Request[DatabaseRoute], frame_type=51):
    name: str
    database_id: int = 0
    known_revision: int = 0


@dataclass(frozen=True)
class ListDatabases(Request[list[DatabaseSummary]], frame_type=72):
    after_name: str
    search_text: str = ""
    max_count: int = 4096


@dataclass(frozen=True)
class OpenWriterReply:
    is_opened: bool
    writer_epoch: int
    cursor: WalCursor
    map: ShardMap


@dataclass(frozen=True)
class OpenWriter(Request[OpenWriterReply], frame_type=100):
    database_id: int
    replaced_epoch: int | None = None


@dataclass(frozen=True)
class CommitProof:
    epoch: int = 0
    index: int = 0
    lsn: int = 0
    mac: int = 0


@dataclass(frozen=True)
class AppendReply:
    end_lsn: int
    map: ShardMap | None
    commit_proof: CommitProof = CommitProof()


@dataclass(frozen=True)
class Append(Request[AppendReply], frame_type=101):
    database_id: int
    map_version: int
    writer_epoch: int
    sequence: int
    content_index: int  # The alternative of a variant; 0 for a WalChunk.
    chunk: WalChunk


@dataclass(frozen=True)
class AppendPart(Request[AppendReply], frame_type=106):
    database_id: int
    map_version: int
    writer_epoch: int
    sequence: int
    offset: int
    is_last: bool
    part: WalChunk


@dataclass(frozen=True)
class GetLogStatus(Request[LogStatus], frame_type=103):
    database_id: int


@dataclass(frozen=True)
class ReadTarget:
    database_id: int
    shard_id: int
    range: HashRange
    map_version: int
    lsn: int
    not_modified_since: int = 0
    max_replay_wait_ms: int = 5000
    is_hedge: bool = False
    skips_range_check: bool = False
    commit_proof: CommitProof = CommitProof()
    prefers_compression: bool = False


@dataclass(frozen=True)
class ReadTiming:
    handling_us: int
    backlog_us: int


@dataclass(frozen=True)
class Refusal:
    message: str
    map: ShardMap | None


@dataclass(frozen=True)
class PageReply:
    page: bytes
    crc: int


@dataclass(frozen=True)
class PagesResponse:
    result: list[PageReply | Error] | Refusal
    route_epoch: int
    route_revision: int
    timing: ReadTiming | None


@dataclass(frozen=True)
class GetPages(Request[PagesResponse], frame_type=300):
    target: ReadTarget
    keys: list[PageKey]


@dataclass(frozen=True)
class ForkSize:
    exists: bool
    block_count: int


@dataclass(frozen=True)
class SizesResponse:
    result: list[ForkSize | Error] | Refusal
    route_epoch: int
    route_revision: int
    timing: ReadTiming | None


@dataclass(frozen=True)
class GetSizes(Request[SizesResponse], frame_type=301):
    target: ReadTarget
    keys: list[PageKey]
