#pragma once

#include <optional>
#include <vector>

#include "sharding/stripe_hash.h"

namespace pagestore::storage {

// A sample of the stripe hashes of recent reads and pieces.
class LoadSample {
 public:
  void add_hash(StripeHash hash);
  [[nodiscard]] LoadSample select_range(HashRange range) const;
  // Returns the lowest hash of the upper part of the most even division, if there is one.
  [[nodiscard]] std::optional<StripeHash> compute_median() const;
  // Returns the hash that makes up more than two thirds of the sample, if there is one.
  [[nodiscard]] std::optional<StripeHash> find_dominant_hash() const;

 private:
  std::vector<StripeHash> hashes_;
  uint32_t next_index_ = 0;
};

}  // namespace pagestore::storage
