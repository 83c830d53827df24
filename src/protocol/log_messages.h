// Requests that log servers answer. Types 100 to 149; 150 to 199 are used between log servers.
#pragma once

#include <optional>

#include "net/rpc.h"
#include "protocol/commit_proof.h"

namespace pagestore {

// Of one request. A larger WalChunk is sent with AppendPartRequest.
constexpr size_t kMaxAppendBytes = 32 * kMiB;
// Of the content of a stored entry. With the entries that are read along with it, it fits a frame.
constexpr size_t kMaxEntryBytes = 288 * kMiB;

// Leader only. Fences the previous writer once it is committed.
struct OpenWriterRequest {
  static constexpr uint16_t kType = 100;
  // Describes the last committed writer, whoever has opened it.
  struct Response {
    bool is_opened = false;
    uint64_t writer_epoch = 0;
    postgres::WalCursor cursor;  // The end of the log.
    ShardMap map;
  };

  DatabaseId database_id = DatabaseId::kNone;
  // If set, a writer is opened only if the last one has this epoch, so that a late or repeated
  // request fences nobody.
  std::optional<uint64_t> replaced_epoch;
};

// Leader only. Answered after the entry is committed. Repeating a sequence number is harmless.
// Returns kFenced for an old writer, kInvalidWal or kInvalidArgument for refused content, and
// kConflict if sequence skips a number. A refused append changes nothing.
struct AppendRequest {
  static constexpr uint16_t kType = 101;
  struct Response {
    Lsn end_lsn;                  // For a repeated append, any committed LSN at or above its end.
    std::optional<ShardMap> map;  // The committed map, if it is newer than map_version.
    CommitProof commit_proof;     // For ReadTarget.
  };

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t map_version = 0;
  AppendEntry entry;
};

struct ChunkPart {
  uint64_t offset = 0;  // In the chunk's bytes.
  bool is_last = false;
};

// Leader only. Appends a WalChunk of any size in consecutive parts with one sequence number. The
// last part is answered like an AppendRequest. The others are only validated and staged in the
// leader's memory, and their responses acknowledge nothing. Repeating a part is harmless. Returns
// kConflict if the leader lacks an earlier part; the writer then starts again at offset 0.
struct AppendPartRequest {
  static constexpr uint16_t kType = 106;
  using Response = AppendRequest::Response;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t map_version = 0;
  uint64_t writer_epoch = 0;
  uint64_t sequence = 0;
  ChunkPart part;
  WalChunk
      chunk;  // The whole chunk's start_lsn, the part's bytes, and in the last part the digests.
};

// Leader only. Returns the committed map that includes the change; errors as apply_map_change.
// Returns kFenced if a recovery of the metadata has followed controller_term.
struct ChangeMapRequest {
  static constexpr uint16_t kType = 102;
  using Response = ShardMap;

  DatabaseId database_id = DatabaseId::kNone;
  MapChange change;
  uint64_t controller_term = 0;
};

struct LogStatus {
  LogPosition commit_position;
  postgres::WalCursor cursor;     // At commit_position.
  ShardMap map;                   // At commit_position.
  std::vector<LogMember> voters;  // At commit_position.
  uint64_t first_index = 0;       // The oldest entry that can be read.
  Lsn import_lsn;                 // Of an unfinished import; otherwise 0.
  uint64_t appended_bytes = 0;    // Of WAL and imported pages, up to commit_position.
};

// Leader only. The status includes every append acknowledged before the request was sent.
struct GetLogStatusRequest {
  static constexpr uint16_t kType = 103;
  using Response = LogStatus;

  DatabaseId database_id = DatabaseId::kNone;
};

// Any replica. Returns what LogSource::read_entries returns.
struct ReadLogRequest {
  static constexpr uint16_t kType = 104;
  using Response = std::vector<LogEntry>;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t first_index = 0;
  uint64_t max_bytes = 0;
  bool skips_peers = false;  // Otherwise a replica that cannot read the archive asks its peers.
};

// Sent by the controller after it has established that no read and no shard needs the entries
// below first_index, among those whose LSN is below retention_lsn. Leader only.
struct ReleaseLogRequest {
  static constexpr uint16_t kType = 105;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t first_index = 0;
  Lsn retention_lsn;
};

}  // namespace pagestore
