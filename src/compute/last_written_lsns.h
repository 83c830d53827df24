#pragma once

#include <absl/hash/hash.h>

#include <vector>

#include "base/lsn.h"
#include "base/page_key.h"

namespace pagestore::compute {

// For each page without a cache entry, an LSN from which on the store has its last written content.
// Pages share the elements of a fixed table, which only makes a read wait for more replay.
class LastWrittenLsns {
 public:
  explicit LastWrittenLsns(Lsn start_lsn) : lsns_(kElementCount, start_lsn) {}

  [[nodiscard]] Lsn get_lsn(const PageKey& key) const { return lsns_[get_index(key)]; }
  void raise_lsn(const PageKey& key, Lsn lsn) {
    lsns_[get_index(key)] = std::max(get_lsn(key), lsn);
  }

 private:
  static constexpr size_t kElementCount = 1 << 17;

  static size_t get_index(const PageKey& key) { return absl::HashOf(key) % kElementCount; }

  std::vector<Lsn> lsns_;
};

}  // namespace pagestore::compute
