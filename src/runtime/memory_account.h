// The owner of one worker's memory.
#pragma once

#include <deque>
#include <list>
#include <optional>

#include "runtime/future.h"

namespace pagestore {

// Everything that allocates in proportion to the load reserves its bytes here first. Caches hold
// reservations too, and release them when another user needs the bytes. Must outlive its
// reservations, waiters and registrations.
class MemoryAccount {
 public:
  class [[nodiscard]] Reservation {
   public:
    // Holds no bytes.
    explicit Reservation(MemoryAccount& account) : account_(&account) {}
    Reservation(Reservation&& other) noexcept
        : account_(other.account_), byte_count_(std::exchange(other.byte_count_, 0)) {}
    ~Reservation() { release_bytes(byte_count_); }

    // For a holder that cannot finish without further bytes: if it waited, holders could deadlock.
    // Caches yield, and the account may exceed its limit, which delays later reservations.
    void add_bytes(size_t byte_count);
    // For caches. Takes only bytes that are free and that no waiter needs.
    [[nodiscard]] bool try_add_free_bytes(size_t byte_count);
    void release_bytes(size_t byte_count);
    // Calls add_bytes or release_bytes.
    void set_byte_count(size_t byte_count) {
      byte_count > byte_count_ ? add_bytes(byte_count - byte_count_)
                               : release_bytes(byte_count_ - byte_count);
    }
    [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

   private:
    MemoryAccount* account_;
    size_t byte_count_ = 0;
  };

  // Releases about byte_count reserved bytes before it returns, or as many as it can.
  using Reclaimer = absl::AnyInvocable<void(size_t byte_count)>;

  // Registers a cache's Reclaimer for its own lifetime. The earliest one yields first.
  class CacheRegistration {
   public:
    CacheRegistration(MemoryAccount& account, Reclaimer reclaimer)
        : reclaimers_(account.reclaimers_),
          position_(reclaimers_.insert(reclaimers_.end(), std::move(reclaimer))) {}
    CacheRegistration(const CacheRegistration&) = delete;
    ~CacheRegistration() { reclaimers_.erase(position_); }

   private:
    std::list<Reclaimer>& reclaimers_;
    std::list<Reclaimer>::iterator position_;
  };

  MemoryAccount(Scheduler& scheduler, size_t limit_bytes)
      : scheduler_(scheduler), limit_bytes_(limit_bytes) {}
  MemoryAccount(const MemoryAccount&) = delete;

  // Grants in the order of the calls. A byte_count above the limit is granted to an empty account.
  // The caller must hold no other reservation that it releases only afterwards.
  Future<Reservation> reserve_bytes(size_t byte_count);
  // Returns nothing where reserve_bytes would wait.
  [[nodiscard]] std::optional<Reservation> try_reserve_bytes(size_t byte_count);
  // A cache calls this when it can release bytes that its Reclaimer could not.
  void grant_waiters();

  [[nodiscard]] size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] size_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  struct Waiter {
    Promise<Reservation> promise;
    size_t byte_count;
  };

  // Returns true if byte_count bytes, or all of the limit, are free afterwards.
  bool reclaim_bytes(size_t byte_count);
  Reservation make_reservation(size_t byte_count);

  Scheduler& scheduler_;
  const size_t limit_bytes_;
  size_t reserved_bytes_ = 0;
  bool is_reclaiming_ = false;
  std::deque<Waiter> waiters_;
  std::list<Reclaimer> reclaimers_;
};

}  // namespace pagestore
