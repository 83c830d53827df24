// Failures of verification, as the log and the manifests store them.
#pragma once

#include <string>
#include <vector>

#include "base/lsn.h"
#include "base/since.h"
#include "sharding/shard_map.h"

namespace pagestore {

struct FailureTraits {
  bool contradicts_image = false;  // The evidence is a logged image, which can be checked again.
  // The key is a heap page, and the evidence does not confirm its FSM updates.
  bool has_unconfirmed_free_space = false;
};

// For data of release 0.2.1 or earlier, which has the traits only in the text of the cause.
[[nodiscard]] inline FailureTraits parse_legacy_cause(std::string_view cause) {
  const auto contains = [&](std::string_view text) {
    return cause.find(text) != std::string_view::npos;
  };
  return {.contradicts_image = cause.starts_with("evidence=previous_lsn") ||
                               cause.starts_with("evidence=hint_image") ||
                               cause.starts_with("evidence=tuple_image") ||
                               cause.starts_with("evidence=verification_image"),
          .has_unconfirmed_free_space =
              contains("has_wrong_free_space=true") || contains("has_unknown_free_space=true")};
}

// A key that became wrong at some LSN from first_lsn to last_lsn. It is quarantined from first_lsn
// up to its first full-page image or barrier above last_lsn. A shard's own image does not end the
// quarantine, because it can derive from the wrong value.
struct FailedKey {
  PageKey key;
  Lsn first_lsn;
  Lsn last_lsn;
  std::string cause;
  bool is_rebuild_attempted = false;
  Since<6, FailureTraits> traits;
};

// Bit i stands for block first_block + i.
struct BlockMask {
  RelationId relation;
  BlockNumber first_block = 0;  // A multiple of 64.
  uint64_t bits = 0;
};

// Stands for a FailedKey of each key from first_key to last_key that has their fork, is a size key
// if they are, and is in masks.
struct FailedRange {
  PageKey first_key;
  PageKey last_key;
  Lsn first_lsn;
  Lsn last_lsn;
  // In ascending order. If empty, the range includes the healthy keys between the failed ones.
  std::vector<BlockMask> masks;
};

// Names no database and no shard, so it means the same in any log that has those versions. It also
// stands for the FSM leaves that derive from them; see storage::select_failures.
struct LogFinding {
  static constexpr size_t kMaxFailureCount = 256;
  static constexpr size_t kMaxCauseBytes = 4096;

  std::vector<FailedKey> failed_keys;
  std::vector<FailedRange> failed_ranges;
  HashRange hash_range;  // Has every failed key. A FailedRange can also span other keys.
  // Set by the log's leader if a branch or an ancestor can have one of the versions.
  bool is_shared = false;
};

}  // namespace pagestore
