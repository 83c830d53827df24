#pragma once

#include <absl/container/btree_map.h>

#include "base/bytes.h"

namespace pagestore {

// The bytes of a simulated file, as extents that share the storage of the written buffers. Neither
// a write nor a copy of this object copies bytes.
class SparseContent {
 public:
  [[nodiscard]] uint64_t get_size() const { return size_; }
  // Returns fewer than byte_count bytes only at the end. Holes read as zeros.
  [[nodiscard]] Buffer read(uint64_t offset, size_t byte_count) const;
  void write(uint64_t offset, const Buffer& bytes);
  void resize(uint64_t byte_count);

 private:
  // Ensures that no extent crosses offset.
  void split_at(uint64_t offset);

  absl::btree_map<uint64_t, Buffer> extents_;
  uint64_t size_ = 0;
};

}  // namespace pagestore
