#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <vector>

#include "sharding/stripe_hash.h"

namespace pagestore {

// Finds the ranges that contain a hash, in a time that does not depend on their number. Ranges may
// overlap, as a parent's and its staged children's do.
class TargetIndex {
 public:
  explicit TargetIndex(std::span<const HashRange> ranges = {});

  // Returns indexes into ranges.
  [[nodiscard]] std::span<const uint32_t> find_targets(StripeHash hash) const {
    const Interval* interval = &intervals_[first_interval_indexes_[hash >> kPrefixShift]];
    while (interval->last < hash) ++interval;
    return interval->targets;
  }

 private:
  static constexpr int kPrefixShift = 24;

  struct Interval {
    StripeHash last = 0;
    absl::InlinedVector<uint32_t, 4> targets;
  };

  std::vector<Interval> intervals_;  // Disjoint and ascending; they cover every hash.
  std::array<uint32_t, 256> first_interval_indexes_{};
};

}  // namespace pagestore
