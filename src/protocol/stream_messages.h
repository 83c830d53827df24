// Subscriptions of shards to a log replica. Types 200 to 249.
#pragma once

#include <optional>

#include "net/rpc.h"
#include "protocol/log_delegation.h"
#include "protocol/log_entry.h"

namespace pagestore {

// Any log replica serves streams, through the commit index that it has learned from a leader.
//
// Starts or restarts the shard's stream on this channel. The stream ends with the channel, with a
// StreamEnd, or with the entry that seals or aborts the shard. After a seal, the streams of both
// children start on the same channel without a request; the receiver confirms or ends each.
struct SubscribeRequest {
  static constexpr uint16_t kType = 207;
  struct Response {
    ShardMap map;  // At least as new as position, so the shard has missed no change of the map.
    bool is_referred = false;  // No stream has started; the shard catches up at a follower first.
  };

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  HashRange range;
  uint32_t stripe_size_pages = 0;
  LogPosition position;
  // position ends the parent's last frame, and the shard has received every later frame of this
  // channel. The stream that has started there goes on, if it still exists.
  bool continues_parent = false;
  // The recipient is the leader, and the shard could use a follower for a long catch-up.
  bool accepts_referral = false;
  bool is_secondary = false;  // No primary's catch-up waits for this one.
  // Equal for the workers that can share a connection; see shared_stream_messages.h. 0 for none.
  Since<9, uint64_t> server_id;
};

struct Unsubscribe {
  static constexpr uint16_t kType = 201;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  // The shard has no buffer space and will subscribe again. Its StreamProgress still applies.
  bool is_temporary = false;
};

// The entries in (from, to] for some of the shards that subscribe on this channel. A shard applies
// it only if from is its position.
struct StreamFrame {
  static constexpr uint16_t kType = 202;
  struct Batch {
    ShardId shard_id = ShardId::kNone;
    HashRange range;
    Buffer pieces;                 // Written by PieceWriter.
    uint32_t crc = 0;              // Of the uncompressed pieces, computed by the router.
    Since<9, bool> is_compressed;  // pieces is a frame of base/compression.h.
  };

  DatabaseId database_id = DatabaseId::kNone;
  LogPosition from;
  LogPosition to;
  bool is_live = false;         // to was the replica's commit position.
  std::optional<ShardMap> map;  // Present if the entries change the map.
  std::vector<Batch> batches;
  std::vector<ShardId> idle_shard_ids;  // Shards without pieces, which only advance.
  LogDelegation delegation;             // Where the leader wants the shards to subscribe.
  std::optional<LogFinding> finding;    // Present if it is the last entry.
  // The one entry is not committed yet, and may never be. A shard holds the frame until a
  // CommitProof or a later frame confirms it. It has no map and no finding.
  bool is_early = false;
  std::vector<ShardId> confirmed_shard_ids;  // Shards that have these entries from early frames.
};

// From a replica at which a read needs more of the log. For duration_ms, the database's live frames
// on this channel are not delayed for batching.
struct StreamDemand {
  static constexpr uint16_t kType = 209;

  DatabaseId database_id = DatabaseId::kNone;
  uint32_t duration_ms = 0;
  // The read has a CommitProof, so it needs early frames, and their confirmations may be delayed.
  bool has_proof = false;
};

// A slice of an encoded StreamFrame. The slices of one frame are consecutive on their channel.
struct StreamFramePart {
  static constexpr uint16_t kType = 206;

  uint64_t frame_bytes = 0;
  Buffer bytes;
};

// The shard subscribes again, possibly elsewhere.
struct StreamEnd {
  static constexpr uint16_t kType = 203;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  Error cause;
};

// Returns the commit index that this log replica knows, or 0 if the worker has no replica. A
// subscriber compares those of all replicas to tell a stalled one from an idle log.
struct ProbeStreamRequest {
  static constexpr uint16_t kType = 204;
  using Response = uint64_t;

  DatabaseId database_id = DatabaseId::kNone;
};

// From a replica that serves reads, while it ingests at a high rate or has write pressure. It goes
// to the leader, wherever the stream is. The leader delays appends according to recent reports
// only.
struct StreamProgress {
  static constexpr uint16_t kType = 205;
  // How long a report of saturation limits the writer. The replica reports frequently meanwhile.
  static constexpr Duration kSaturationLimitDuration = 500ms;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  Lsn lsn;  // Of the replica's position.
  // The debt of flushes and merges. At 1000 the replica can ingest nothing more.
  uint32_t write_pressure_permille = 0;
  // The replica's event loop has a backlog, and this log takes more than its share of the loop.
  bool is_saturated = false;
};

// The tail of a shard is the committed log after its manifest pointer.
enum class TailLength : uint8_t {
  kUnknown,  // The log replica has not committed the position.
  kShort,    // It can be replayed within a read.
  kLong,
  kExpiring,  // Its first entry is leaving the journal, so the shard has to flush at once.
};

// Tells the log's leader which entries the shards have not published. Each short tail is watched
// until it causes a LongTailNotice, or until the channel closes or the log replica is removed.
struct WatchLogsRequest {
  static constexpr uint16_t kType = 220;
  using Response = std::vector<TailLength>;
  struct Item {
    DatabaseId database_id = DatabaseId::kNone;
    ShardId shard_id = ShardId::kNone;  // kNone from a follower that has trimmed up to position.
    LogPosition position;
  };

  std::vector<Item> items;
};

struct LongTailNotice {
  static constexpr uint16_t kType = 221;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
};

}  // namespace pagestore
