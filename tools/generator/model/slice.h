// One partition's part of an append, before it has LSNs. Digests are those for pd_lsn = 0.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "sharding/piece.h"
#include "tools/generator/probe.h"

namespace pagestore::generator {

struct PayloadRange {
  uint32_t offset = 0;
  uint32_t size = 0;
};

// A block reference, or a VM page that the record clears without a reference.
struct DraftBlock {
  PageKey key;
  uint32_t slot = 0;
  uint8_t target = 0;   // As RecordDigest::target.
  bool is_new = false;  // The page was absent before the record.
  bool will_initialize = false;
  bool sets_lsn = false;
  bool has_image = false;
  bool has_digests = false;
  uint16_t hole_offset = 0;
  uint16_t hole_length = 0;
  PayloadRange data;  // The image if has_image.
  PageDigests digests;
};

struct DraftRecord {
  uint32_t transaction_id = 0;
  uint8_t resource_manager = 0;
  uint8_t info = 0;
  uint8_t block_count = 0;  // The record has the next block_count elements of Slice::blocks.
  PayloadRange main_data;
};

struct DraftProbe {
  Probe probe;
  std::optional<uint32_t> slot;  // Empty unless the expected value depends on a pd_lsn.
};

struct Slice {
  std::vector<DraftRecord> records;
  std::vector<DraftBlock> blocks;
  Bytes payload;
  std::array<std::vector<DraftProbe>, kProbeKindCount> probes;
  std::vector<std::vector<DraftProbe>> scans;
};

}  // namespace pagestore::generator
