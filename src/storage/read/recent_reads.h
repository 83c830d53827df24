#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "base/page_key.h"

namespace pagestore::storage {

// The keys of a worker's last reads, from which a child or a new replica warms its cache.
class RecentReads {
 public:
  void add_read(uint64_t store_id, const PageKey& key) {
    if (reads_.size() < kCapacity) reads_.emplace_back();
    reads_[read_count_++ % kCapacity] = {store_id, key};
  }

  // Returns the distinct keys of the last max_count included reads, newest first, which puts the
  // frequent ones early.
  [[nodiscard]] std::vector<PageKey> list_keys(
      uint64_t store_id, size_t max_count,
      absl::FunctionRef<bool(const PageKey&)> is_included) const {
    std::vector<PageKey> keys;
    absl::flat_hash_set<PageKey> listed_keys;
    for (size_t age = 1; age <= reads_.size() && max_count > 0; ++age) {
      const Read& read = reads_[(read_count_ - age) % kCapacity];
      if (read.store_id != store_id || !is_included(read.key)) continue;
      --max_count;
      if (listed_keys.insert(read.key).second) keys.push_back(read.key);
    }
    return keys;
  }

 private:
  static constexpr size_t kCapacity = 16384;

  struct Read {
    uint64_t store_id = 0;
    PageKey key;
  };

  std::vector<Read> reads_;
  uint64_t read_count_ = 0;
};

}  // namespace pagestore::storage
