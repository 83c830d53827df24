// A piece is the effect of one log record on one key, or a barrier that hides the earlier versions
// of many keys. There is at most one piece for each key and LSN.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/lsn.h"
#include "base/page_key.h"

namespace pagestore {

// The numbers are stored. Payload integers are varints.
enum class PieceKind : uint8_t {
  // Page keys.
  kBlockDelta = 0,    // postgres::append_block_change; needs the previous page.
  kBlockBase = 1,     // The same encoding; does not need the previous page.
  kImportedPage = 2,  // kPageSize bytes of a base backup.
  kVmClear = 3,       // One or two pairs of heap block and bits.
  kVmTail = 4,        // New heap block count.
  // Heap block whose slot may be set by this record or a later one of the same log entry.
  kFsmCandidate = 5,
  kFsmLeafTail = 6,   // New heap block count.
  kFsmUpperTail = 7,  // New heap block count.
  // Size keys.
  kSizeExtension = 8,   // Smallest block count; creates the fork.
  kSizeTruncation = 9,  // Largest block count; creates a main fork.
  kSizeCandidate = 10,  // Block count of an FSM fork if a kFsmCandidate sets a slot.
  // Any key: a result of replay, written by a shard and never sent by the router.
  kImage = 11,
  // Barriers. They have no stripe hash.
  kTruncateFork = 12,   // Hides the pages of key's fork from key.block onwards.
  kDropRelation = 13,   // Hides the pages and sizes of key.relation.
  kDropDirectory = 14,  // Hides the pages and sizes of key.relation.directory.
  // Replaces them by those of the DirectoryId in the payload, as of the same LSN.
  kCopyDirectory = 15,
};
constexpr size_t kPieceKindCount = 16;

// Returns the snake_case name.
[[nodiscard]] std::string to_string(PieceKind kind);

[[nodiscard]] constexpr bool is_barrier(PieceKind kind) { return kind >= PieceKind::kTruncateFork; }

// Returns true if the key's earlier versions are not needed to replay this one.
[[nodiscard]] constexpr bool is_base(PieceKind kind) {
  return kind == PieceKind::kBlockBase || kind == PieceKind::kImportedPage ||
         kind == PieceKind::kImage;
}

// postgres::compute_page_digest of a page before and after one record, according to its writer.
struct PageDigests {
  uint32_t before = 0;
  uint32_t after = 0;
};

struct Piece {
  PieceKind kind = PieceKind::kBlockDelta;
  PageKey key;
  Lsn lsn;  // The end of the record.
  std::optional<PageDigests> digests;
  ByteSpan payload;
};

// Builds the sequence of pieces of one batch, in non-decreasing order of LSN.
class PieceWriter {
 public:
  void append(const Piece& piece);
  [[nodiscard]] size_t get_byte_count() const { return bytes_.size(); }
  // Returns the sequence and starts a new one.
  [[nodiscard]] Buffer take_bytes();

 private:
  Bytes bytes_;
  size_t previous_byte_count_ = 0;
  DirectoryId previous_directory_;
  Lsn previous_lsn_;
};

// Reads a sequence of untrusted bytes. Payloads borrow from it.
class PieceReader {
 public:
  explicit PieceReader(ByteSpan bytes) : reader_(bytes) {}

  [[nodiscard]] bool is_at_end() const { return reader_.is_at_end(); }
  // Returns kCorruption for malformed bytes.
  Status read(Piece& piece);

 private:
  ByteReader reader_;
  DirectoryId previous_directory_;
  Lsn previous_lsn_;
};

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::PieceKind);
