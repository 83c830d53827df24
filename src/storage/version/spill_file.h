// Moves packed barriers to a temporary file once those in memory have reached a limit. The state is
// shared by the process, and all functions are thread-safe. The I/O blocks, because barriers are
// looked up synchronously. See journal/bugs/bug-barriers-exceed-memory-budget.md.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace pagestore::storage {

// Without a call, all bytes stay in memory. The file has no name, and ends with the process.
// Requires that no SpillableBytes is in a previous file.
Status open_spill_file(const std::string& directory, size_t max_resident_bytes);

// Returns true if all SpillableBytes in memory together have max_resident_bytes.
[[nodiscard]] bool is_spilling_required();

// An immutable array.
class SpillableBytes {
 public:
  // The bytes stay in memory unless should_spill, and if the write fails.
  SpillableBytes(ByteSpan bytes, bool should_spill);
  SpillableBytes(const SpillableBytes&) = delete;
  ~SpillableBytes();

  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] bool is_spilled() const { return file_offset_.has_value(); }
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  // Call if a read has failed or returned wrong bytes. The extent is not used again. If it was
  // written after an earlier loss, is_spilling_required returns false from now on.
  void mark_lost() const;
  // Returns a part of the array, which is in buffer if is_spilled. The caller verifies it.
  Result<ByteSpan> read_bytes(size_t offset, size_t byte_count, Bytes& buffer) const;

 private:
  size_t size_;
  bool follows_loss_;
  mutable std::atomic<bool> is_lost_ = false;
  std::optional<uint64_t> file_offset_;
  std::vector<uint8_t> resident_bytes_;
};

}  // namespace pagestore::storage
