#include "storage/cache/cache_sizer.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

// These bound the evictions of one step.
constexpr size_t kMaxReservationStepBytes = 256 * kKiB;
constexpr double kMaxFractionStepBytes = 2 * kMiB;
constexpr size_t kMinStepCount = 32;
constexpr Duration kFractionStepInterval = 2ms;
constexpr double kRecoveryDivisor = 128;
constexpr double kMinIndexFraction = 0.5;  // Every uncached read needs index blocks.

}  // namespace

CacheSizer::CacheSizer(MemoryAccount& account, const StorageOptions& options)
    : account_(account),
      options_(options),
      max_bytes_(std::min(options.page_cache_bytes, account.get_limit_bytes())),
      step_bytes_(std::clamp<size_t>(max_bytes_ / kMinStepCount, 1, kMaxReservationStepBytes)),
      registration_(account, [this](size_t byte_count) { yield_bytes(byte_count); }) {
  reservation_.add_bytes(max_bytes_);
}

size_t CacheSizer::get_min_bytes() const {
  return static_cast<size_t>(kMinFraction * static_cast<double>(max_bytes_));
}

void CacheSizer::yield_bytes(size_t byte_count) {
  const size_t held_bytes = reservation_.get_byte_count();
  if (held_bytes <= get_min_bytes()) return;
  reservation_.release_bytes(std::min(byte_count + step_bytes_, held_bytes - get_min_bytes()));
  has_yielded_ = true;
}

void CacheSizer::update_capacities(TimePoint now) {
  has_yielded_ = false;
  if (can_grow()) {
    const size_t free_bytes = account_.get_limit_bytes() - account_.get_reserved_bytes();
    std::ignore = reservation_.try_add_free_bytes(
        std::min(free_bytes - step_bytes_, max_bytes_ - reservation_.get_byte_count()));
  }
  if (now < next_step_time_) return;
  next_step_time_ = now + kFractionStepInterval;
  const double step = std::min(
      1.0 / kMinStepCount,
      kMaxFractionStepBytes / static_cast<double>(max_bytes_ + options_.block_cache_bytes));
  const double change = options_.is_under_memory_pressure() ? -step : step / kRecoveryDivisor;
  fraction_ = std::clamp(fraction_ + change, kMinFraction, 1.0);
}

size_t CacheSizer::get_page_cache_bytes() const {
  return static_cast<size_t>(fraction_ * static_cast<double>(reservation_.get_byte_count()));
}

size_t CacheSizer::get_index_cache_bytes() const {
  return static_cast<size_t>(std::max(fraction_, kMinIndexFraction) *
                             static_cast<double>(options_.block_cache_bytes));
}

}  // namespace pagestore::storage
