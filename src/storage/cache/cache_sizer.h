#pragma once

#include "runtime/memory_account.h"
#include "storage/storage_options.h"

namespace pagestore::storage {

// Chooses the capacities of a worker's caches. See journal/memory-account.md.
//
// The page cache reserves what the other users of the account leave, and yields it to them. The
// account does not have every allocation, so both caches also shrink quickly while the process is
// short of memory, and recover slowly. A cache evicts only when it is given its new capacity, so a
// reservation invalidates no pointer to an entry.
class CacheSizer {
 public:
  // The page cache keeps this part of its largest capacity, even if the account is exceeded.
  static constexpr double kMinFraction = 0.125;

  CacheSizer(MemoryAccount& account, const StorageOptions& options);

  [[nodiscard]] bool needs_update() const {
    return has_yielded_ || can_grow() || fraction_ < 1 || options_.is_under_memory_pressure();
  }
  void update_capacities(TimePoint now);

  [[nodiscard]] size_t get_page_cache_bytes() const;
  [[nodiscard]] size_t get_index_cache_bytes() const;

 private:
  // One step stays free, so that a small reservation evicts nothing.
  [[nodiscard]] bool can_grow() const {
    return reservation_.get_byte_count() < max_bytes_ &&
           account_.get_reserved_bytes() + 2 * step_bytes_ <= account_.get_limit_bytes();
  }
  [[nodiscard]] size_t get_min_bytes() const;
  void yield_bytes(size_t byte_count);

  MemoryAccount& account_;
  const StorageOptions& options_;
  const size_t max_bytes_;
  const size_t step_bytes_;
  MemoryAccount::Reservation reservation_{account_};
  MemoryAccount::CacheRegistration registration_;
  bool has_yielded_ = max_bytes_ < options_.page_cache_bytes;  // Since update_capacities.
  double fraction_ = 1;  // Of the capacities, for the shortage of the process.
  TimePoint next_step_time_;
};

}  // namespace pagestore::storage
