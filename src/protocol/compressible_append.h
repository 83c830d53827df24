#pragma once

#include "base/compression.h"
#include "protocol/log_messages.h"

namespace pagestore {

// The most that a compressed entry expands, so limits on stored bytes also bound the decoded ones.
constexpr size_t kMaxEntryExpansion = 4;
// An event loop decompresses this much in about 2 ms.
constexpr size_t kMaxCompressedEntryBytes = 5 * kMiB;

// An AppendRequest of a writer that compresses on demand. The leader stores its frames as they are.
struct CompressibleAppendRequest {
  static constexpr uint16_t kType = 121;
  struct Response {
    AppendRequest::Response append;
    bool prefers_compression = false;  // The leader's link or disk is the limit.
  };

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t map_version = 0;
  std::variant<AppendEntry, Buffer> entry;   // A Buffer is compress_entry of its encoding.
  uint32_t entry_version = kCurrentVersion;  // Of that encoding.
};

// Returns frames (base/compression.h) of encoded_entry, or nothing if it is very small, very large
// or incompressible. Thread-safe.
[[nodiscard]] inline std::optional<Buffer> compress_entry(ByteSpan encoded_entry) {
  const size_t byte_count = encoded_entry.size();
  if (byte_count < kKiB || byte_count > kMaxCompressedEntryBytes) return std::nullopt;
  Bytes frames;
  append_frame(frames, encoded_entry, Compression::kLz4);
  if (frames.size() >= byte_count) return std::nullopt;
  if (const size_t min_bytes = byte_count / kMaxEntryExpansion; frames.size() <= min_bytes) {
    frames.resize(0);
    append_frame(frames, encoded_entry.first(byte_count - min_bytes), Compression::kLz4);
    append_frame(frames, encoded_entry.last(min_bytes), Compression::kNone);
  }
  return Buffer(std::move(frames));
}

}  // namespace pagestore
