// The versions of a shard's keys that must not be served. Part of the manifest.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/finding.h"
#include "protocol/shard_messages.h"
#include "storage/format/layer_format.h"

namespace pagestore::storage {

using pagestore::BlockMask;
using pagestore::FailedKey;
using pagestore::FailedRange;

constexpr size_t kMaxFailedKeyCount = 4096;
constexpr size_t kMaxFailedRangeCount = 4096;
constexpr size_t kMaxBlockMaskCount = 32768;
constexpr std::string_view kFailedRangeCause = "more than 4096 keys of the shard have failed";

// With the last two, the log has replaced every piece, and only the reads that need an image fail.
enum class LostContent : uint8_t { kPieces, kDependentImages, kDependentAndCopiedImages };

// Keys whose pieces from first_lsn to last_lsn were in blocks that have no intact copy. They are
// quarantined from first_lsn up to their first base at or above last_lsn.
struct LostRange {
  LayerKey first_key;
  LayerKey last_key;
  Lsn first_lsn;
  Lsn last_lsn;
  std::string object_name;  // Of the damaged file, which the collector spares.
  LostContent content = LostContent::kPieces;
  // The filter of the blocks' index leaf. If empty, any key of the range may have had pieces.
  std::vector<uint64_t> filter_words;
};

// Holds any number of failures in a bounded size: those beyond kMaxFailedKeyCount become ranges,
// and beyond kMaxFailedRangeCount the closest ranges merge. Beyond kMaxBlockMaskCount, the range
// with the most masks loses them.
struct Quarantine {
  std::vector<FailedKey> failed_keys;  // In ascending order of key.
  std::vector<LostRange> lost_ranges;
  // Disjoint, in ascending order of (is_size_key, fork, relation, block).
  std::vector<FailedRange> failed_ranges;

  [[nodiscard]] size_t get_entry_count() const {
    return failed_keys.size() + lost_ranges.size() + failed_ranges.size();
  }
  [[nodiscard]] bool is_empty() const { return get_entry_count() == 0; }
  // Returns true if an entry includes the key and LSN range of failure.
  [[nodiscard]] bool includes(const FailedKey& failure) const;
  [[nodiscard]] bool includes(const FailedRange& range) const;
  // Returns true if this includes every failed key and failed range of other.
  [[nodiscard]] bool includes_failures(const Quarantine& other) const;
  // Extends an entry that overlaps failure, or adds one.
  void add_failure(const FailedKey& failure);
  // Adds the failed keys and failed ranges of other.
  void add_failures(const Quarantine& other);
  // Removes the failed keys and failed ranges that other includes.
  void remove_failures(const Quarantine& other);
  // Returns the failed keys and failed ranges that can affect `range` up to end_lsn.
  [[nodiscard]] Quarantine select_failures(HashRange range, uint32_t stripe_size_pages,
                                           Lsn end_lsn = kMaxLsn) const;
  // Returns the failed ranges, and the failed keys that equal one of keys except for the directory.
  [[nodiscard]] Quarantine select_failures(std::span<const PageKey> keys) const;
  // Removes the entry of failure if is_repaired, and otherwise marks it. A range of one key takes
  // the free slot, so that it is rebuilt too.
  void finish_rebuild(const FailedKey& failure, bool is_repaired);
  // Returns the keys whose entries `next` lacks. Their cached values can be wrong.
  [[nodiscard]] std::vector<PageKey> list_released_keys(const Quarantine& next) const;
  // Returns kCorruption if the state of key at lsn, which has this Value::history_start_lsn,
  // derives from a failed version.
  Status check_history(const PageKey& key, Lsn lsn, Lsn history_start_lsn) const;
  // Returns kCorruption if pieces of key in (base_lsn, lsn] may be lost.
  Status check_pieces(const LayerKey& key, Lsn base_lsn, Lsn lsn) const;
  // Returns kCorruption if an image of key at or above first_lsn may be lost. is_copied tells that
  // it would replace a copy barrier, and not dependent pieces.
  Status check_images(const LayerKey& key, Lsn first_lsn, Lsn lsn, bool is_copied) const;
  // Returns kCorruption if a scan of the selected keys up to lsn may miss one.
  Status check_scan(const KeySelection& selection, Lsn lsn) const;
};

// Null if nothing is quarantined.
using QuarantinePtr = std::shared_ptr<const Quarantine>;

[[nodiscard]] QuarantinePtr share_quarantine(Quarantine quarantine);
[[nodiscard]] Quarantine copy_quarantine(const QuarantinePtr& quarantine);

}  // namespace pagestore::storage
