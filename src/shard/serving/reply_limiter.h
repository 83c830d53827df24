#pragma once

#include <map>

#include "net/rpc.h"
#include "runtime/synchronization.h"
#include "shard/serving/admission_queue.h"

namespace pagestore {

// Bounds the bytes of each connection's replies that are being built or sent. A connection stops
// reading when its queue is full, but thousands of its requests can already be waiting for replay.
// Once all connections together have max_total_bytes, each gets one reply at a time.
class ReplyLimiter {
 public:
  // Holds bytes until it is destroyed, by which time the reply is about to be queued.
  using Reservation = std::shared_ptr<void>;

  ReplyLimiter(Scheduler& scheduler, size_t max_bytes, size_t max_total_bytes)
      : scheduler_(scheduler), max_bytes_(max_bytes), max_total_bytes_(max_total_bytes) {}

  // A small reply needs a reservation only while this is true.
  [[nodiscard]] bool is_queue_full(const RpcChannel& channel) const {
    return channel.get_queued_bytes() >= max_bytes_;
  }

  // Returns true if so many connections have a reply being built that those have max_total_bytes
  // twice over.
  [[nodiscard]] bool is_overcommitted() const { return reserved_bytes_ > 2 * max_total_bytes_; }

  // Waits in order of arrival. A reply above max_bytes waits until it is the only one.
  // Returns kOverloaded at once if too many of the connection's requests wait.
  Task<Result<Reservation>> reserve_bytes(RpcChannelPtr channel, size_t byte_count,
                                          TimePoint deadline) {
    const std::shared_ptr<Account> account = get_account(channel);
    CO_ASSIGN_OR_RETURN(const AdmissionQueue::Entry entry,
                        account->admission_queue.admit_request(scheduler_, deadline));
    const Semaphore::Permit permit = co_await account->waiter_mutex.acquire();
    while (true) {
      const size_t used_bytes = account->get_used_bytes();
      if (used_bytes == 0 || (used_bytes + byte_count <= max_bytes_ &&
                              count_total_bytes() + byte_count <= max_total_bytes_)) {
        break;
      }
      co_await (account->reserved_bytes > 0 ? account->released.wait()
                                            : channel->wait_until_drained());
    }
    account->reserved_bytes += byte_count;
    reserved_bytes_ += byte_count;
    co_return Reservation(nullptr, [this, account, byte_count](void*) {
      reserved_bytes_ -= byte_count;
      account->reserved_bytes -= byte_count;
      account->released.notify_all();
    });
  }

 private:
  struct Account {
    Account(Scheduler& scheduler, const RpcChannelPtr& channel)
        : channel(channel), waiter_mutex(scheduler, 1), released(scheduler) {}

    [[nodiscard]] size_t get_used_bytes() const {
      const RpcChannelPtr owner = channel.lock();
      return reserved_bytes + (owner ? owner->get_queued_bytes() : 0);
    }

    std::weak_ptr<RpcChannel> channel;
    AdmissionQueue admission_queue;
    Semaphore waiter_mutex;
    Signal released;
    size_t reserved_bytes = 0;
  };

  std::shared_ptr<Account> get_account(const RpcChannelPtr& channel) {
    if (const auto entry = accounts_.find(channel->get_id()); entry != accounts_.end())
      return entry->second;
    std::erase_if(accounts_, [](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->get_used_bytes() == 0;
    });
    return accounts_[channel->get_id()] = std::make_shared<Account>(scheduler_, channel);
  }

  [[nodiscard]] size_t count_total_bytes() const {
    size_t byte_count = 0;
    for (const auto& [channel_id, account] : accounts_) byte_count += account->get_used_bytes();
    return byte_count;
  }

  Scheduler& scheduler_;
  const size_t max_bytes_;
  const size_t max_total_bytes_;
  size_t reserved_bytes_ = 0;  // Of all accounts.
  std::map<uint64_t, std::shared_ptr<Account>> accounts_;
};

}  // namespace pagestore
