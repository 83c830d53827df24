// The assignment of keys to stripe hashes. It is part of the stored format and never changes.
#pragma once

#include <cstdint>
#include <string>

#include "base/page_key.h"

namespace pagestore {

using StripeHash = uint32_t;

constexpr uint32_t kDefaultStripeSizePages = 2048;

// The tablespace and database OIDs are not hashed, so that a file copy of a database stays within
// each shard. A size key is hashed with stripe 0 of its fork.
[[nodiscard]] constexpr StripeHash compute_stripe_hash(const PageKey& key,
                                                       uint32_t stripe_size_pages) {
  const uint32_t stripe_index = key.is_size_key() ? 0 : key.block / stripe_size_pages;
  // The SplitMix64 finalizer.
  uint64_t state = (uint64_t{key.relation.relation_number} << 32 | stripe_index) +
                   (static_cast<uint64_t>(key.fork) + 1) * 0x9E3779B97F4A7C15;
  state = (state ^ (state >> 30)) * 0xBF58476D1CE4E5B9;
  state = (state ^ (state >> 27)) * 0x94D049BB133111EB;
  return static_cast<StripeHash>((state ^ (state >> 31)) >> 32);
}

// Both bounds are inclusive.
struct HashRange {
  StripeHash first = 0;
  StripeHash last = 0xFFFFFFFF;

  [[nodiscard]] constexpr bool contains(StripeHash hash) const {
    return first <= hash && hash <= last;
  }
  friend constexpr auto operator<=>(const HashRange&, const HashRange&) = default;
};

[[nodiscard]] inline std::string to_string(const HashRange& range) {
  return fmt::format("{:08x}-{:08x}", range.first, range.last);
}

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::HashRange);
