"""The arguments and results of calls. Field order is the wire format."""

from dataclasses import dataclass

from .route import LogMember, ShardMap, ValidationState


@dataclass(frozen=True)
class DatabaseSummary:
    database_id: int
    name: str
    active_shard_count: int
    stripe_size_pages: int
    retention_seconds: int
    validation_state: ValidationState


@dataclass(frozen=True)
class WalCursor:
    end_lsn: int
    last_record_lsn: int
    last_record_crc: int
    timeline: int
    system_identifier: int
    segment_size: int
    major_version: int
    has_hint_logging: bool
    tracks_commit_timestamps: bool
    has_imageless_hints: bool
    consistent_lsn: int


@dataclass(frozen=True)
class WalChunk:
    start_lsn: int
    content: bytes
    digests: bytes = b""


@dataclass(frozen=True)
class LogPosition:
    epoch: int
    index: int
    lsn: int


@dataclass(frozen=True)
class LogStatus:
    commit_position: LogPosition
    cursor: WalCursor
    map: ShardMap
    voters: list[LogMember]
    first_index: int
    import_lsn: int
    appended_bytes: int
