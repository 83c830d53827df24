// Requests that shard servers answer. Types 300 to 399.
#pragma once

#include <optional>

#include "net/rpc.h"
#include "protocol/commit_proof.h"
#include "protocol/manifest_pointer.h"

namespace pagestore {

// How long a read waits for its LSN to be replayed.
constexpr Duration kMaxReplayWait = 5s;
constexpr size_t kMaxPagesPerRead = 256;
constexpr size_t kMaxKeysPerRequest = 4096;

struct ReadTarget {
  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  HashRange range;
  uint64_t map_version = 0;
  Lsn lsn;
  // If not 0, the client's promise that no record in (not_modified_since, lsn] changes the keys. A
  // shard that owns lsn may then answer with their state at any LSN of that range, or at its start.
  // Ignored in a request that has a key of a VM or FSM fork.
  Lsn not_modified_since;
  // What remains of the call's kMaxReplayWait after its earlier attempts.
  uint32_t max_replay_wait_ms = kMaxReplayWait / 1ms;
  // Another replica may be working on the same read. A replica that is still catching up or filling
  // its caches answers kUnavailable at once.
  bool is_hedge = false;
  // Also answers outside the LSNs at which recovery would be consistent. For reads that are part of
  // replay, and for the auditor.
  bool skips_range_check = false;
  // Of the client's latest acknowledged append, if any. It saves the wait for the leader's notice.
  CommitProof commit_proof;
  // Replies queue on the link to this client, so a server whose loop is not busy compresses pages.
  Since<9, bool> prefers_compression;
};

// The shard does not own a key at the LSN.
struct Refusal {
  std::string message;
  std::optional<ShardMap> map;  // Present if it is newer than the request's.
};

// Lets a client tell the queue of a link from that of an event loop.
struct ReadTiming {
  uint64_t handling_us = 0;  // From the dispatch of the request to the reply.
  uint64_t backlog_us = 0;   // Scheduler::get_backlog_duration at the dispatch.
};

template <typename T>
struct ReadResponse {
  std::variant<T, Refusal> result;
  // The DatabaseRoute::Version of the server's route, which GetRouteRequest returns. 0 in a
  // refusal.
  uint64_t route_epoch = 0;
  uint64_t route_revision = 0;
  Since<9, std::optional<ReadTiming>> timing;  // Present in a reply with pages.
};

// One key's failure does not affect the others of its request.
template <typename T>
using KeyResult = std::variant<T, Error>;

struct PageReply {
  // Empty if the page is absent. With prefers_compression, any other size below kPageSize is that
  // of a frame (base/compression.h).
  Buffer page;
  uint32_t crc = 0;  // compute_reply_crc, of the uncompressed page.
};

// Binds the CRC-32C of a page to the request that it answers.
[[nodiscard]] inline uint32_t compute_reply_crc(uint32_t page_crc, DatabaseId database_id,
                                                const PageKey& key, Lsn lsn) {
  const DirectoryId& directory = key.relation.directory;
  const std::array<uint64_t, 5> words{
      static_cast<uint64_t>(database_id),
      uint64_t{directory.tablespace_oid} << 32 | directory.database_oid,
      uint64_t{key.relation.relation_number} << 32 | key.block, static_cast<uint64_t>(key.fork),
      lsn.value};
  return compute_crc32c({reinterpret_cast<const uint8_t*>(words.data()), sizeof(words)}, page_crc);
}

struct GetPagesRequest {
  static constexpr uint16_t kType = 300;
  static constexpr bool kSharesReplyBuffers = true;
  using Item = PageReply;
  using Response = ReadResponse<std::vector<KeyResult<Item>>>;

  ReadTarget target;
  std::vector<PageKey> keys;
};

struct ForkSize {
  bool exists = false;
  BlockNumber block_count = 0;

  friend bool operator==(const ForkSize&, const ForkSize&) = default;
};

struct GetSizesRequest {
  static constexpr uint16_t kType = 301;
  using Item = ForkSize;
  using Response = ReadResponse<std::vector<KeyResult<Item>>>;

  ReadTarget target;
  std::vector<PageKey> keys;  // Size keys.
};

// A write of a heap page's free space map slot by redo.
struct FsmUpdate {
  Lsn lsn;
  uint8_t value = 0;
};

struct FsmSlotUpdate {
  Lsn lsn;
  BlockNumber heap_block = 0;
  uint8_t value = 0;
};

struct FsmUpdateFilter {
  Lsn after_lsn;
  std::vector<uint16_t> slots;  // Of one FSM leaf.
  // Otherwise only the last update of each slot is returned.
  bool includes_overwritten = false;
  // Heap pages that have to be replayed share the server's background rate.
  bool is_background = false;
  // The sender has the leaf, whose history starts at after_lsn, and gets no updates. The request
  // fails if evidence contradicts a version from which a slot comes. slots is ignored.
  Since<8, bool> checks_evidence_only;
};

// Each key is a heap page, and stands for the pages that share its stripe and its FSM leaf. Returns
// their updates in (filter.after_lsn, target.lsn], in no particular order.
struct GetFsmUpdatesRequest {
  static constexpr uint16_t kType = 302;
  using Item = std::vector<FsmSlotUpdate>;
  using Response = ReadResponse<std::vector<KeyResult<Item>>>;

  ReadTarget target;
  std::vector<PageKey> keys;
  FsmUpdateFilter filter;
};

struct VersionDescription {
  Lsn lsn;
  PieceKind kind = PieceKind::kBlockDelta;
  uint64_t byte_count = 0;
  std::string record_type;  // For example "Heap/INSERT"; empty for other than block pieces.
  std::string source;       // "memory" or the name of a layer.
  std::string quarantine;   // In the last version: why the read fails, if it does.
};

// Returns the barrier or base image and the deltas that make up each key, oldest first.
struct ExplainRequest {
  static constexpr uint16_t kType = 303;
  using Item = std::vector<VersionDescription>;
  using Response = ReadResponse<std::vector<KeyResult<Item>>>;

  ReadTarget target;
  std::vector<PageKey> keys;
};

// Returns a superset of the forks that exist at the LSN and whose size key the shard owns.
struct ListForksRequest {
  static constexpr uint16_t kType = 304;
  using Response = ReadResponse<std::vector<ForkId>>;

  ReadTarget target;
};

struct ShardStatus {
  LogPosition position;
  ManifestPointer manifest;   // The one that the replica has published or adopted last.
  bool is_caught_up = false;  // It receives entries as they are committed, or has reached its end.
  bool is_warm = false;       // It has filled its caches since it was attached.
  uint64_t stored_bytes = 0;  // Of its range of the layers; 0 until the manifest is loaded.
  // Counted since the replica was attached.
  uint64_t read_count = 0;
  uint64_t ingested_bytes = 0;
  std::vector<uint64_t> piece_counts;  // Indexed by PieceKind.
  // Divides the recent load most evenly; absent if there is none, or all is on one stripe.
  std::optional<StripeHash> median_hash;
  // The stripe that has more than two thirds of the recent load, if there is one.
  std::optional<StripeHash> hot_stripe_hash;
};

// Returns kUnavailable if the shard is not attached at this worker.
struct GetShardStatusRequest {
  static constexpr uint16_t kType = 310;
  using Response = ShardStatus;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  // The replica is about to take over the shard's reads, and fills its caches for them.
  bool starts_warm_up = false;
};

// Primary only. Returns after a manifest at or beyond the shard's present position is published.
struct FlushShardRequest {
  static constexpr uint16_t kType = 311;
  using Response = ManifestPointer;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
};

// Returns the distinct keys of a replica's last reads, newest first, for another replica to load.
struct GetHotKeysRequest {
  static constexpr uint16_t kType = 312;
  struct Response {
    std::vector<PageKey> keys;
    uint64_t read_count = 0;  // As in ShardStatus.
    bool is_newest_cache_on = false;
  };

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  uint64_t known_read_count = 0;  // Of the previous response, whose reads are omitted.
  uint64_t max_read_count = 0;
};

// A block of a layer file, or a whole manifest.
struct ObjectPart {
  std::string name;
  uint32_t offset = 0;
  uint32_t byte_count = 0;  // 0 for a manifest.
  uint32_t crc = 0;
};

// Returns the part from the replica's disk or memory, for the repair of the stored object.
struct ReadCachedObjectRequest {
  static constexpr uint16_t kType = 340;
  using Response = Buffer;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  ObjectPart part;
};

// From a secondary that cannot read the layers. The primary then repairs each object of its
// manifest that the object store lacks.
struct FindMissingObjectsRequest {
  static constexpr uint16_t kType = 342;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
};

// Returns the bytes of a layer file that the worker's disk cache has from offset on, unverified, or
// kNotFound if those are fewer than min_bytes.
struct ReadCachedRangeRequest {
  static constexpr uint16_t kType = 341;
  static constexpr uint64_t kMaxReplyBytes = 16 * kMiB;
  using Response = Buffer;

  std::string name;
  uint64_t offset = 0;
  uint64_t min_bytes = 0;
  uint64_t max_bytes = 0;
};

}  // namespace pagestore
