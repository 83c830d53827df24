#pragma once

#include <optional>
#include <vector>

#include "runtime/scheduler.h"
#include "sharding/stripe_hash.h"

namespace pagestore::storage {

// A sample of the stripe hashes of recent reads and pieces. After a rise of the load, its results
// describe the last seconds alone.
class LoadSample {
 public:
  // A read costs about as much as this many pieces.
  static constexpr uint32_t kReadWeight = 16;

  // Counts a piece or a read. Returns true if the caller has to add its hash.
  [[nodiscard]] bool add_weight(uint32_t weight) {
    unsampled_weight_ += weight;
    if (unsampled_weight_ < interval_) return false;
    unsampled_weight_ -= interval_;
    return true;
  }
  void add_hash(StripeHash hash, TimePoint now);
  [[nodiscard]] LoadSample select_range(HashRange range) const;
  // Returns the lowest hash of the upper part of the most even division, if there is one.
  [[nodiscard]] std::optional<StripeHash> compute_median() const;
  // Returns the hash that makes up more than two thirds of the sample, if there is one.
  [[nodiscard]] std::optional<StripeHash> find_dominant_hash() const;

 private:
  struct Entry {
    StripeHash hash = 0;
    uint32_t time_ms = 0;  // Wraps around.
  };

  void add_entry(Entry entry);
  // Index 0 is the oldest entry.
  [[nodiscard]] const Entry& get_entry(size_t index) const {
    return entries_[(oldest_index_ + index) % entries_.size()];
  }
  [[nodiscard]] std::vector<StripeHash> list_recent_hashes() const;

  std::vector<Entry> entries_;
  uint32_t oldest_index_ = 0;
  uint32_t unsampled_weight_ = 0;
  // The weight of one entry. It follows the load, so that the entries span one to four seconds.
  uint32_t interval_ = kReadWeight + 1;
};

}  // namespace pagestore::storage
