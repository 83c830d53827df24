// A parsed WAL record. All spans borrow from the decoder that produced the record.
#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"
#include "postgres/version_layouts.h"

namespace pagestore::postgres {

// Block reference IDs are 0 to 32.
constexpr size_t kMaxBlockReferences = 33;

// Redo of a page reads no main data beyond this size. PostgreSQL writes more only for logical
// decoding: the old row of a heap record, of up to 1 GB.
constexpr size_t kMaxUsedMainDataSize = 256 * kKiB;

enum class ImageCompression : uint8_t { kNone, kPglz, kLz4, kZstd };

// A full-page image as logged: possibly compressed, and without its hole.
struct BlockImage {
  ByteSpan bytes;  // Empty if the reference has no image.
  uint16_t hole_offset = 0;
  uint16_t hole_length = 0;
  ImageCompression compression = ImageCompression::kNone;
  bool is_applied = false;  // False for a wal_consistency_checking image.
};

struct BlockReference {
  uint8_t id = 0;
  PageKey key;
  bool will_initialize = false;
  BlockImage image;
  ByteSpan data;
};

struct WalRecord {
  Lsn start_lsn;
  Lsn end_lsn;
  uint32_t transaction_id = 0;
  uint8_t resource_manager = 0;
  uint8_t info = 0;
  uint16_t origin_id = 0;  // The replication origin, or 0.
  ByteSpan main_data;      // Of a very large record, only what RecordAssembler keeps.
  std::span<const BlockReference> blocks;  // In ascending order of id.
  uint16_t major_version = kOldestMajorVersion;
};

}  // namespace pagestore::postgres
