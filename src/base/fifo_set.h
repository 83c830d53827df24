#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/result.h"

namespace pagestore {

// A queue without duplicates. Every operation takes constant time.
template <typename Key>
class FifoSet {
 public:
  FifoSet() = default;
  FifoSet(const FifoSet&) = delete;
  FifoSet& operator=(const FifoSet&) = delete;

  // A key that is already queued keeps its position.
  void push_back(const Key& key) {
    const auto [entry, is_new] = positions_.try_emplace(key);
    if (is_new) entry->second = keys_.insert(keys_.end(), key);
  }

  Key pop_front() {
    CHECK(!empty());
    Key key = keys_.front();
    erase(key);
    return key;
  }

  // Returns false if key is not queued.
  bool erase(const Key& key) {
    const auto entry = positions_.extract(key);
    if (entry) keys_.erase(entry.mapped());
    return !entry.empty();
  }

  [[nodiscard]] bool empty() const { return keys_.empty(); }
  [[nodiscard]] size_t size() const { return keys_.size(); }

 private:
  std::list<Key> keys_;
  absl::flat_hash_map<Key, typename std::list<Key>::iterator> positions_;
};

}  // namespace pagestore
