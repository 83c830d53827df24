// Bounds the memory of the chains that one worker gathers from stored layers. See
// journal/bugs/bug-queued-reads-exhaust-memory.md.
#pragma once

#include "runtime/memory_account.h"
#include "runtime/synchronization.h"

namespace pagestore::storage {

// The size of a chain is unknown until it has been read. A first attempt therefore charges an
// Account as it goes. If a charge is refused, the attempt frees its memory and is repeated with a
// Permit. Must outlive its accounts and permits.
class ChainBudget {
 public:
  static constexpr size_t kPermitCount = 4;
  // A holder that takes longer must not block the others, unless should_renew_permit returns true.
  static constexpr Duration kPermitLifetime = 1s;
  // Half of max_bytes is reserved for accounts up to this size.
  static constexpr size_t kShortChainBytes = 128 * 1024UL;

  class Account {
   public:
    explicit Account(ChainBudget& budget) : budget_(budget) {}
    Account(const Account&) = delete;
    ~Account() { budget_.memory_.release_bytes(byte_count_); }

    // After it has returned false once, it always does.
    [[nodiscard]] bool charge_bytes(size_t byte_count) {
      const size_t max_bytes =
          budget_.max_bytes_ / (byte_count_ + byte_count > kShortChainBytes ? 2 : 1);
      is_refused_ = is_refused_ || budget_.memory_.get_byte_count() + byte_count > max_bytes;
      if (is_refused_) return false;
      add_held_bytes(byte_count);
      return true;
    }
    // For memory that is already allocated. The sum can exceed the budget.
    void add_held_bytes(size_t byte_count) {
      byte_count_ += byte_count;
      budget_.memory_.add_bytes(byte_count);
    }
    [[nodiscard]] bool is_refused() const { return is_refused_; }

   private:
    ChainBudget& budget_;
    size_t byte_count_ = 0;
    bool is_refused_ = false;
  };

  class Permit {
   public:
    Permit(ChainBudget& budget, Semaphore::Permit permit)
        : budget_(budget), permit_(std::move(permit)), expiry_timer_(budget.scheduler_) {
      start_expiry_timer();
    }

   private:
    void start_expiry_timer() {
      expiry_timer_.start(kPermitLifetime, [this] {
        if (budget_.should_renew_permit_()) return start_expiry_timer();
        permit_.reset();
      });
    }

    ChainBudget& budget_;
    std::optional<Semaphore::Permit> permit_;
    Timer expiry_timer_;
  };

  ChainBudget(Scheduler& scheduler, MemoryAccount& account, size_t max_bytes,
              absl::AnyInvocable<bool()> should_renew_permit)
      : scheduler_(scheduler),
        max_bytes_(max_bytes),
        should_renew_permit_(std::move(should_renew_permit)),
        memory_(account),
        permits_(scheduler, kPermitCount) {}

  // A task that holds more bytes of finished chains replays them before it loads another.
  [[nodiscard]] size_t get_max_batch_bytes() const { return max_bytes_ / 16; }

  // Returns true if optional work would leave most of the budget to first attempts.
  [[nodiscard]] bool has_spare_bytes() const { return memory_.get_byte_count() < max_bytes_ / 4; }

  Task<std::unique_ptr<Permit>> acquire_permit() {
    Semaphore::Permit permit = co_await permits_.acquire();
    co_return std::make_unique<Permit>(*this, std::move(permit));
  }

 private:
  Scheduler& scheduler_;
  const size_t max_bytes_;
  absl::AnyInvocable<bool()> should_renew_permit_;
  MemoryAccount::Reservation memory_;  // Of all accounts.
  Semaphore permits_;
};

}  // namespace pagestore::storage
