#pragma once

#include <map>

#include "net/rpc.h"
#include "protocol/route.h"
#include "runtime/memory_account.h"
#include "runtime/synchronization.h"
#include "shard/serving/admission_queue.h"

namespace pagestore {

// Bounds the memory of the reads that one worker has started. A request reserves the estimated size
// of its reply once, and waits if that does not fit. See journal/memory-account.md.
//
// A connection stops reading when its send queue is full, but thousands of its requests can already
// be waiting for replay. So the requests of a connection start in the order of their arrival:
//  - Beside others, while the connection has less than kMaxConnectionBytes reserved or unsent, and
//    the worker less than max_bytes.
//  - Otherwise alone. These requests share twice max_bytes, of which a database takes only four
//    times what it leaves free, and its connections take turns.
// A database can always start one request. So can a node, whose requests serve running reads.
//
// Must outlive its tickets and waiters.
class ReadAdmission {
 public:
  static constexpr size_t kMaxConnectionBytes = 8 * kMiB;
  static constexpr size_t kRunningReadBytes = 8 * kKiB;  // Coroutine frames.

  struct Request {
    DatabaseId database_id = DatabaseId::kNone;
    size_t byte_count = 0;
    TimePoint deadline = kNoDeadline;
    bool is_from_node = false;
  };
  // Holds bytes until it is destroyed, by which time the reply is about to be queued.
  using Ticket = std::shared_ptr<void>;

  ReadAdmission(Scheduler& scheduler, MemoryAccount& account, size_t max_bytes)
      : scheduler_(scheduler), max_bytes_(max_bytes), memory_(account), released_(scheduler) {}

  // The reply of one page needs a ticket only while this is true.
  [[nodiscard]] static bool is_queue_full(const RpcChannel& channel) {
    return channel.get_queued_bytes() >= kMaxConnectionBytes;
  }
  [[nodiscard]] bool is_full() const { return memory_.get_byte_count() > max_bytes_; }
  // For the ReadCanceller, which also counts the reads without a ticket. It is below the requests
  // at which a connection stops reading.
  [[nodiscard]] size_t get_max_running_count() const {
    return std::min(max_bytes_ / kRunningReadBytes, AdmissionQueue::kMaxCount);
  }

  // Returns kOverloaded at once if too many of the connection's requests wait, and after the wait
  // if its deadline has passed or the connection has closed. A request of 0 bytes never waits.
  Task<Result<Ticket>> reserve_bytes(RpcChannelPtr channel, Request request);

 private:
  // Of a connection or a database.
  struct Holder {
    explicit Holder(Scheduler& scheduler) : waiter_mutex(scheduler, 1), released(scheduler) {}

    [[nodiscard]] size_t get_used_bytes() const;

    std::weak_ptr<RpcChannel> channel;  // Null for a database.
    AdmissionQueue admission_queue;
    Semaphore waiter_mutex;
    Signal released;
    size_t reserved_bytes = 0;
  };
  using HolderPtr = std::shared_ptr<Holder>;
  using Holders = std::map<uint64_t, HolderPtr>;

  HolderPtr find_or_add_holder(Holders& holders, uint64_t id);
  [[nodiscard]] bool fits_beside_others(const Holder& connection, size_t byte_count) const;
  [[nodiscard]] bool fits_alone(const Holder& database, size_t byte_count) const;
  Ticket make_ticket(HolderPtr connection, HolderPtr database, size_t byte_count);

  Scheduler& scheduler_;
  const size_t max_bytes_;
  MemoryAccount::Reservation memory_;  // Of all tickets.
  Signal released_;
  Holders connections_;
  Holders databases_;
};

}  // namespace pagestore
