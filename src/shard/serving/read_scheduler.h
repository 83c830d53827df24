// Divides a worker's event loop and device queue between the reads of its databases.
//
// It is deficit round robin with priority for sparse flows. A flow may hold the loop for one
// quantum between two polls for I/O. A flow that uses little time is served as soon as its request
// has been parsed, so it waits for one quantum at most, however long the queues of the others are.
// The backlog of all flows is a run queue with a guaranteed share of the loop.
// journal/fairness.md has the measurements.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <deque>
#include <memory>

#include "protocol/route.h"
#include "runtime/synchronization.h"
#include "shard/serving/admission_queue.h"

namespace pagestore {

// Must outlive its waiters and slots.
class ReadScheduler {
 public:
  struct Limits {
    Duration quantum{};
    size_t slot_count = 0;  // Reads of one flow that may be in progress.
  };
  struct Options {
    // Large batches amortize system calls, so these apply unless a flow has to yield: to another
    // database or, for a batch flow, to single reads, within the last sharing_duration.
    Limits exclusive_limits{200us, 128};
    // Single reads that need not yield may use this much whenever they arrive.
    Duration burst_duration = 500us;
    Limits shared_limits{12us, 8};
    Duration sharing_duration = 1s;
    // What each read is charged for its share of writing the reply, besides its measured time.
    Duration reply_cost = 2us;
    // Bounds all of a request's work outside its turns: receiving, parsing, encrypting and sending.
    Duration max_transport_cost = 15us;
    // A slot stops counting after one to two of these. A read that takes longer waits for the
    // object store or another shard, and not for the device.
    Duration slot_period = 1ms;
  };

  // Requests of many keys are a separate flow, so that a scan yields to its own database too.
  struct FlowId {
    DatabaseId database_id = DatabaseId::kNone;
    bool is_batch = false;
    // The reads that have queued in their clients. That backlog keeps its queue as long as
    // admission allows, so a new read in the same queue would be refused and join the backlog.
    bool is_delayed = false;

    friend bool operator==(const FlowId&, const FlowId&) = default;
  };

  // Called while a waiter has 3, 2 and then 1 predecessors, to load what its read needs into the
  // CPU's cache. Calls can be skipped.
  using Prefetcher = absl::AnyInvocable<void(size_t distance)>;
  static constexpr size_t kPrefetchDistance = 3;

  class Slot;
  class Turn;

  ReadScheduler(Scheduler& scheduler, Options options)
      : scheduler_(scheduler), options_(options), expiry_timer_(scheduler) {}

  // Returns kOverloaded if the flow's queue is too long. Keep the entry until the request's first
  // turn has begun.
  Result<AdmissionQueue::Entry> admit_request(FlowId flow_id, TimePoint deadline);

  // Await the result before each read. The flow is charged until the caller next suspends. A caller
  // that asks again during its turn keeps the front of the queue.
  [[nodiscard]] Turn wait_for_turn(FlowId flow_id, Prefetcher prefetch = nullptr);

 private:
  struct Flow;
  using FlowPtr = std::shared_ptr<Flow>;

  const FlowPtr& select_flow(FlowId flow_id);
  FlowPtr find_or_add_flow(FlowId flow_id);
  void enqueue(Turn& turn);
  void activate_flow(const FlowPtr& flow);
  void add_to_backlog(FlowPtr flow);
  Callback bind_weakly(void (ReadScheduler::*method)());
  void schedule_backlog();
  void run_sparse_flows();
  void run_backlogged_flows();
  void run_flow(const FlowPtr& flow);
  void block_flow(const FlowPtr& flow);
  [[nodiscard]] bool must_yield(const Flow& flow) const;
  [[nodiscard]] const Limits& get_limits(const Flow& flow) const;
  [[nodiscard]] bool has_free_slot(Flow& flow) const;

  Scheduler& scheduler_;
  const Options options_;
  absl::flat_hash_map<std::tuple<DatabaseId, bool, bool>, FlowPtr> flows_;
  size_t sweep_flow_count_ = 0;  // At which the unused flows are removed.
  FlowPtr last_flow_;
  FlowId last_flow_id_;
  const Flow* running_flow_ = nullptr;
  TimePoint time_;  // The last reading of the clock.
  TimePoint database_switch_time_ = TimePoint::min();
  TimePoint single_read_time_ = TimePoint::min();
  TimePoint idle_flow_arrival_time_ = TimePoint::min();
  std::deque<FlowPtr> sparse_flows_;
  std::deque<FlowPtr> backlogged_flows_;
  std::vector<FlowPtr> blocked_flows_;
  TimePoint backlog_yield_time_;
  int64_t admitted_count_ = 0;  // Of requests since then.
  Timer expiry_timer_;
  std::shared_ptr<ReadScheduler*> self_ = std::make_shared<ReadScheduler*>(this);
};

// Keep it until the read has completed.
class [[nodiscard]] ReadScheduler::Slot {
 public:
  Slot(Slot&&) noexcept = default;
  ~Slot();

  // Makes the slot count as this many, for a read of many blocks. Call it during the turn.
  void set_weight(size_t weight);

 private:
  friend Turn;
  Slot(ReadScheduler& scheduler, FlowPtr flow);

  ReadScheduler* scheduler_;
  FlowPtr flow_;
  int64_t period_index_;
  size_t weight_ = 1;
};

// An awaitable that leaves its queue when it is destroyed.
class ReadScheduler::Turn : public boost::intrusive::list_base_hook<
                                boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  [[nodiscard]] bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> waiter) {
    waiter_ = waiter;
    scheduler_.enqueue(*this);
  }
  Slot await_resume() { return {scheduler_, std::move(flow_)}; }

 private:
  friend ReadScheduler;
  Turn(ReadScheduler& scheduler, FlowPtr flow, Prefetcher prefetch)
      : scheduler_(scheduler), flow_(std::move(flow)), prefetch_(std::move(prefetch)) {}

  ReadScheduler& scheduler_;
  FlowPtr flow_;
  Prefetcher prefetch_;
  std::coroutine_handle<> waiter_;
};

}  // namespace pagestore
