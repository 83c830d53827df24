#include "runtime/memory_account.h"

#include <algorithm>

#include "base/result.h"

namespace pagestore {

void MemoryAccount::Reservation::add_bytes(size_t byte_count) {
  account_->reclaim_bytes(byte_count);
  account_->reserved_bytes_ += byte_count;
  byte_count_ += byte_count;
}

bool MemoryAccount::Reservation::try_add_free_bytes(size_t byte_count) {
  account_->grant_waiters();
  if (!account_->waiters_.empty() ||
      account_->reserved_bytes_ + byte_count > account_->limit_bytes_) {
    return false;
  }
  add_bytes(byte_count);
  return true;
}

void MemoryAccount::Reservation::release_bytes(size_t byte_count) {
  CHECK(byte_count <= byte_count_, "byte_count={} reserved_bytes={}", byte_count, byte_count_);
  if (byte_count == 0) return;
  byte_count_ -= byte_count;
  account_->reserved_bytes_ -= byte_count;
  account_->grant_waiters();
}

Future<MemoryAccount::Reservation> MemoryAccount::reserve_bytes(size_t byte_count) {
  if (std::optional<Reservation> reservation = try_reserve_bytes(byte_count)) {
    return make_ready_future(std::move(*reservation));
  }
  waiters_.push_back({Promise<Reservation>(scheduler_), byte_count});
  return waiters_.back().promise.get_future();
}

std::optional<MemoryAccount::Reservation> MemoryAccount::try_reserve_bytes(size_t byte_count) {
  grant_waiters();  // The first one may have been cancelled.
  if (!waiters_.empty() || !reclaim_bytes(byte_count)) return std::nullopt;
  return make_reservation(byte_count);
}

void MemoryAccount::grant_waiters() {
  if (is_reclaiming_) return;  // The released bytes belong to the caller of reclaim_bytes.
  while (!waiters_.empty()) {
    const bool is_cancelled = waiters_.front().promise.is_abandoned();
    if (!is_cancelled && !reclaim_bytes(waiters_.front().byte_count)) return;
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (!is_cancelled) waiter.promise.set_value(make_reservation(waiter.byte_count));
  }
}

bool MemoryAccount::reclaim_bytes(size_t byte_count) {
  CHECK(!is_reclaiming_, "a Reclaimer has reserved byte_count={}", byte_count);
  const size_t max_reserved_bytes = limit_bytes_ - std::min(byte_count, limit_bytes_);
  is_reclaiming_ = true;
  for (Reclaimer& reclaim : reclaimers_) {
    if (reserved_bytes_ <= max_reserved_bytes) break;
    reclaim(reserved_bytes_ - max_reserved_bytes);
  }
  is_reclaiming_ = false;
  return reserved_bytes_ <= max_reserved_bytes;
}

MemoryAccount::Reservation MemoryAccount::make_reservation(size_t byte_count) {
  Reservation reservation(*this);
  reservation.add_bytes(byte_count);
  return reservation;
}

}  // namespace pagestore
