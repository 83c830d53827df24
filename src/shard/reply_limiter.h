#pragma once

#include <map>

#include "net/rpc.h"
#include "runtime/synchronization.h"
#include "shard/admission_queue.h"

namespace pagestore {

// Bounds the bytes of each connection's replies that are being built or sent. A connection stops
// reading when its queue is full, but thousands of its requests can already be waiting for replay.
class ReplyLimiter {
 public:
  // Holds bytes until it is destroyed, by which time the reply is about to be queued.
  using Reservation = std::shared_ptr<void>;

  ReplyLimiter(Scheduler& scheduler, size_t max_bytes)
      : scheduler_(scheduler), max_bytes_(max_bytes) {}

  // A small reply needs a reservation only while this is true.
  [[nodiscard]] bool is_queue_full(const RpcChannel& channel) const {
    return channel.get_queued_bytes() >= max_bytes_;
  }

  // Waits in order of arrival. A reply above max_bytes waits until it is the only one.
  // Returns kOverloaded at once if too many of the connection's requests wait.
  Task<Result<Reservation>> reserve_bytes(RpcChannelPtr channel, size_t byte_count,
                                          TimePoint deadline) {
    const std::shared_ptr<Account> account = get_account(channel->get_id());
    CO_ASSIGN_OR_RETURN(const AdmissionQueue::Entry entry,
                        account->admission_queue.admit_request(scheduler_, deadline));
    const Semaphore::Permit permit = co_await account->waiter_mutex.acquire();
    while (true) {
      const size_t used_bytes = account->reserved_bytes + channel->get_queued_bytes();
      if (used_bytes == 0 || used_bytes + byte_count <= max_bytes_) break;
      co_await (account->reserved_bytes > 0 ? account->released.wait()
                                            : channel->wait_until_drained());
    }
    account->reserved_bytes += byte_count;
    co_return Reservation(nullptr, [account, byte_count](void*) {
      account->reserved_bytes -= byte_count;
      account->released.notify_all();
    });
  }

 private:
  struct Account {
    explicit Account(Scheduler& scheduler) : waiter_mutex(scheduler, 1), released(scheduler) {}

    AdmissionQueue admission_queue;
    Semaphore waiter_mutex;
    Signal released;
    size_t reserved_bytes = 0;
  };

  std::shared_ptr<Account> get_account(uint64_t channel_id) {
    std::weak_ptr<Account>& entry = accounts_[channel_id];
    std::shared_ptr<Account> account = entry.lock();
    if (account) return account;
    entry = account = std::make_shared<Account>(scheduler_);
    std::erase_if(accounts_, [](const auto& other) { return other.second.expired(); });
    return account;
  }

  Scheduler& scheduler_;
  const size_t max_bytes_;
  std::map<uint64_t, std::weak_ptr<Account>> accounts_;
};

}  // namespace pagestore
