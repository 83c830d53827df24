"""A database's shard map and placements. Field order is the wire format."""

from dataclasses import dataclass, replace
from enum import IntEnum

from .errors import ErrorCode, PagestoreError
from .keys import PageKey, compute_stripe_hash


class ShardState(IntEnum):
    STAGED = 0
    ACTIVE = 1
    SEALED = 2
    ABORTED = 3


@dataclass(frozen=True)
class HashRange:
    first: int
    last: int


@dataclass(frozen=True)
class ShardInfo:
    id: int
    parent_id: int
    range: HashRange
    state: ShardState
    start_lsn: int
    end_lsn: int
    initial_address: str
    logical_id: int = 0

    def owns_lsn(self, lsn: int) -> bool:
        has_started = lsn > self.start_lsn or self.parent_id == 0
        is_committed = self.state in (ShardState.ACTIVE, ShardState.SEALED)
        return is_committed and has_started and lsn <= self.end_lsn


@dataclass(frozen=True)
class ShardMap:
    version: int
    stripe_size_pages: int
    partitions: list[ShardInfo]
    logical_shards: list[ShardInfo]  # Empty while each shard is one partition with the same ID.
    boundary_split_version: int

    @property
    def shards(self) -> list[ShardInfo]:
        """The shards that `database show` lists."""
        return self.logical_shards or self.partitions

    def find_owner(self, key: PageKey, lsn: int) -> ShardInfo:
        stripe_hash = compute_stripe_hash(key, self.stripe_size_pages)
        for shard in self.shards:
            if shard.range.first <= stripe_hash <= shard.range.last and shard.owns_lsn(lsn):
                return shard
        message = f"the owner of key={key} at lsn={lsn} has been retired"
        raise PagestoreError(ErrorCode.LSN_TOO_OLD, message)


@dataclass(frozen=True)
class WorkerLocation:
    node_name: str
    worker_index: int
    address: str


@dataclass(frozen=True)
class LogMember:
    location: WorkerLocation
    disk_uuid: str
    is_disk_lost: bool


@dataclass(frozen=True)
class LogPlacement:
    epoch: int
    leader_name: str
    leader_worker_index: int
    leader_incarnation: int
    members: list[LogMember]
    leaving_members: list[LogMember]
    is_created: bool


@dataclass(frozen=True)
class ShardPlacement:
    shard_id: int
    replicas: list[WorkerLocation]
    hot_stripe_hash: int | None
    zones: list[str]


class ValidationState(IntEnum):
    PENDING = 0
    VALID = 1
    REFUSED = 2
    UNDECIDABLE = 3
    BLOCKED = 4
    ACCEPTED = 5


@dataclass(frozen=True)
class Validation:
    state: ValidationState
    first_readable_lsn: int
    minimal_wal_lsn: int
    cause: str


@dataclass(frozen=True)
class ImportState:
    """The values are those of SourceState and StoredFileState in the wire protocol."""

    source: int
    files: int


@dataclass(frozen=True)
class DatabaseRoute:
    database_id: int
    revision: int
    name: str
    map: ShardMap
    log: LogPlacement
    partitions: list[ShardPlacement]
    retention_lsn: int
    retention_target_lsn: int
    record_revision: int
    validation: Validation
    parent_id: int
    branch_lsn: int
    max_log_bytes_per_second: int
    exceeds_size_limit: bool
    import_state: ImportState

    @property
    def shards(self) -> list[ShardPlacement]:
        """For each shard, the placement of the partition with its first hash and last LSN."""
        if not self.map.logical_shards:
            return self.partitions
        placements = {placement.shard_id: placement for placement in self.partitions}
        return [
            replace(placements[partition.id], shard_id=shard.id)
            for shard in self.map.shards
            for partition in self.map.partitions
            if shard.state != ShardState.ABORTED
            and partition.id in placements
            and partition.owns_lsn(shard.end_lsn)
            and partition.range.first <= shard.range.first <= partition.range.last
        ]

    def get_version(self) -> tuple[int, int]:
        return self.log.epoch, self.revision

    def list_replica_addresses(self, shard: ShardInfo) -> list[str]:
        for placement in self.shards:
            if placement.shard_id == shard.id:
                return [replica.address for replica in placement.replicas]
        return [shard.initial_address] if shard.initial_address else []

    def get_leader_address(self) -> str:
        leader = (self.log.leader_name, self.log.leader_worker_index)
        for member in self.log.members + self.log.leaving_members:
            if (member.location.node_name, member.location.worker_index) == leader:
                return member.location.address
        raise PagestoreError(ErrorCode.UNAVAILABLE, f"the log of {self.name!r} has no leader")
