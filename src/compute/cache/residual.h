// What remains of a written page that has left the cache, but that the store does not reproduce.
#pragma once

#include <absl/container/btree_map.h>

#include "base/lsn.h"
#include "compute/cache/block_file.h"
#include "compute/cache/residual_cause.h"

namespace pagestore::compute {

// The data that exists only on this machine: residuals, unlogged relations and temporary files.
class LocalSpace {
 public:
  LocalSpace(BlockFile& blocks, uint64_t quota_bytes)
      : blocks_(blocks), quota_bytes_(quota_bytes) {}

  [[nodiscard]] BlockFile& get_blocks() const { return blocks_; }
  [[nodiscard]] uint64_t get_quota_bytes() const { return quota_bytes_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return blocks_.get_used_bytes() + memory_bytes_; }
  [[nodiscard]] bool has_room(uint64_t byte_count) const {
    return get_used_bytes() + byte_count <= quota_bytes_;
  }
  // Returns the lowest LSN that a residual needs from the store, or kMaxLsn.
  [[nodiscard]] Lsn get_oldest_base_lsn() const {
    return counts_by_base_lsn_.empty() ? kMaxLsn : counts_by_base_lsn_.begin()->first;
  }
  // Returns the LSN that the retention lease covers. A residual must not get a lower base.
  [[nodiscard]] Lsn get_min_base_lsn() const { return min_base_lsn_; }
  void raise_min_base_lsn(Lsn lsn) { min_base_lsn_ = std::max(min_base_lsn_, lsn); }

 private:
  friend class Residual;

  BlockFile& blocks_;
  const uint64_t quota_bytes_;
  uint64_t memory_bytes_ = 0;
  Lsn min_base_lsn_;
  absl::btree_map<Lsn, size_t> counts_by_base_lsn_;
};

// Holds the compressed XOR of the written page and the store's page in memory, or, if that is
// large, the written page on disk.
class Residual {
 public:
  static constexpr Lsn kNoBase = kMaxLsn;

  // stored_page is the store's page at read_lsn, or empty if that is unreadable.
  Residual(LocalSpace& space, ResidualCause cause, const Buffer& written_page, ByteSpan stored_page,
           Lsn read_lsn);
  Residual(const Residual&) = delete;
  ~Residual();

  [[nodiscard]] ResidualCause get_cause() const { return cause_; }
  [[nodiscard]] Lsn get_base_lsn() const { return base_lsn_; }
  // Returns the written page, or kCorruption. base_page is the store's page at get_base_lsn(), or
  // empty for kNoBase.
  Task<Result<Buffer>> restore_page(Buffer base_page) const;

 private:
  [[nodiscard]] size_t count_memory_bytes() const;
  void update_metrics(double sign) const;

  LocalSpace& space_;
  const ResidualCause cause_;
  const uint32_t page_crc_;
  Lsn base_lsn_ = kNoBase;
  std::vector<uint8_t> difference_;
  BlockPtr whole_page_;
};

using ResidualPtr = std::shared_ptr<const Residual>;

}  // namespace pagestore::compute
