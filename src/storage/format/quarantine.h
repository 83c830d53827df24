// The versions of a shard's keys that must not be served. Part of the manifest.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/format/layer_key.h"
#include "storage/value.h"

namespace pagestore::storage {

// A key that became wrong at some LSN from first_lsn to last_lsn. It is quarantined from first_lsn
// up to its first full-page image or barrier above last_lsn. A shard's own image does not end the
// quarantine, because it can derive from the wrong value.
struct FailedKey {
  PageKey key;
  Lsn first_lsn;
  Lsn last_lsn;
  std::string cause;
  bool is_rebuild_attempted = false;
};

// Keys whose pieces from first_lsn to last_lsn were in blocks that have no intact copy. They are
// quarantined from first_lsn up to their first base at or above last_lsn.
struct LostRange {
  LayerKey first_key;
  LayerKey last_key;
  Lsn first_lsn;
  Lsn last_lsn;
  std::string object_name;  // Of the damaged file, which the collector spares.
};

struct Quarantine {
  std::vector<FailedKey> failed_keys;  // In ascending order of key.
  std::vector<LostRange> lost_ranges;

  [[nodiscard]] bool is_empty() const { return failed_keys.empty() && lost_ranges.empty(); }
  // Returns true if an entry includes the key and LSN range of failure.
  [[nodiscard]] bool includes(const FailedKey& failure) const;
  // Extends an entry that overlaps failure, or adds one.
  void add_failure(const FailedKey& failure);
  // Returns kCorruption if value, the state of key at lsn, derives from a failed version.
  Status check_value(const PageKey& key, Lsn lsn, const Value& value) const;
  // Returns kCorruption if pieces of key in (base_lsn, lsn] may be lost.
  Status check_pieces(const LayerKey& key, Lsn base_lsn, Lsn lsn) const;
  // Returns kCorruption if a scan of the selected keys up to lsn may miss one.
  Status check_scan(const KeySelection& selection, Lsn lsn) const;
};

// Null if nothing is quarantined.
using QuarantinePtr = std::shared_ptr<const Quarantine>;

[[nodiscard]] QuarantinePtr share_quarantine(Quarantine quarantine);
[[nodiscard]] Quarantine copy_quarantine(const QuarantinePtr& quarantine);

}  // namespace pagestore::storage
