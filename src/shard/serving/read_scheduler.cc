#include "shard/serving/read_scheduler.h"

namespace pagestore {
namespace {

// One very long read does not cost its flow more turns than this debt does.
constexpr Duration kMaxDebt = 1ms;
// A flow without a queue earns this fraction of the passing time.
constexpr int kSparseShareDivisor = 2;
// The backlog gets at least this fraction of the time that the loop spends on everything else.
constexpr int kBacklogShareDivisor = 2;
constexpr Duration kMaxBacklogTurnDuration = 10ms;
constexpr size_t kMinSweepFlowCount = 64;
// Slots expire, and a cold read uses most of its CPU time after its turn. So on a loop that has
// been saturated for kMinSaturationDuration, a delayed flow also has a limit that does not expire.
constexpr size_t kMaxDelayedReadCount = 16;
constexpr Duration kMinSaturationDuration = 10ms;

}  // namespace

struct ReadScheduler::Flow {
  enum class State : uint8_t {
    kIdle,
    kScheduled,  // Running, or in sparse_flows_ or backlogged_flows_.
    kBlocked,    // Has waiters and no free slot.
  };

  boost::intrusive::list<Turn, boost::intrusive::constant_time_size<false>> waiters;
  AdmissionQueue admission_queue;
  State state = State::kIdle;
  bool is_batch = false;
  bool is_delayed = false;
  bool is_in_blocked_list = false;
  Duration balance{};
  TimePoint run_end_time;
  // The slots that were taken in period_index, and in the period before it.
  std::array<size_t, 2> slot_counts{};
  int64_t period_index = 0;
  size_t running_read_count = 0;
};

ReadScheduler::Slot::Slot(ReadScheduler& scheduler, FlowPtr flow)
    : scheduler_(&scheduler), flow_(std::move(flow)), period_index_(flow_->period_index) {
  ++flow_->slot_counts[0];
  ++flow_->running_read_count;
}

void ReadScheduler::Slot::set_weight(size_t weight) {
  flow_->slot_counts[0] += weight - std::exchange(weight_, weight);
}

ReadScheduler::Slot::~Slot() {
  if (flow_ == nullptr) return;
  --flow_->running_read_count;
  const int64_t age = flow_->period_index - period_index_;
  if (age >= std::ssize(flow_->slot_counts)) return;
  flow_->slot_counts[age] -= weight_;
  if (flow_->state == Flow::State::kBlocked) scheduler_->activate_flow(flow_);
}

Result<AdmissionQueue::Entry> ReadScheduler::admit_request(FlowId flow_id, TimePoint deadline) {
  auto entry = select_flow(flow_id)->admission_queue.admit_request(scheduler_, deadline);
  admitted_count_ += entry.has_value();
  return entry;
}

ReadScheduler::Turn ReadScheduler::wait_for_turn(FlowId flow_id, Prefetcher prefetch) {
  return {*this, select_flow(flow_id), std::move(prefetch)};
}

const ReadScheduler::FlowPtr& ReadScheduler::select_flow(FlowId flow_id) {
  if (last_flow_ == nullptr || flow_id != last_flow_id_) {
    const TimePoint now = scheduler_.get_time();
    if (last_flow_ != nullptr) {
      if (flow_id.database_id != last_flow_id_.database_id) database_switch_time_ = now;
      if (flow_id.is_batch != last_flow_id_.is_batch) single_read_time_ = now;
    }
    last_flow_ = find_or_add_flow(flow_id);
    last_flow_id_ = flow_id;
  }
  return last_flow_;
}

ReadScheduler::FlowPtr ReadScheduler::find_or_add_flow(FlowId flow_id) {
  if (flows_.size() >= std::max(sweep_flow_count_, kMinSweepFlowCount)) {
    absl::erase_if(flows_, [](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->admission_queue.is_empty();
    });
    sweep_flow_count_ = 2 * flows_.size();
  }
  FlowPtr& flow = flows_[{flow_id.database_id, flow_id.is_batch, flow_id.is_delayed}];
  if (flow == nullptr) {
    flow = std::make_shared<Flow>();
    flow->is_batch = flow_id.is_batch;
    flow->is_delayed = flow_id.is_delayed;
    flow->balance = options_.shared_limits.quantum;
  }
  return flow;
}

void ReadScheduler::enqueue(Turn& turn) {
  Flow& flow = *turn.flow_;
  flow.waiters.insert(&flow == running_flow_ ? flow.waiters.begin() : flow.waiters.end(), turn);
  if (flow.state != Flow::State::kIdle) return;
  activate_flow(turn.flow_);
  idle_flow_arrival_time_ = time_;
}

void ReadScheduler::activate_flow(const FlowPtr& flow) {
  time_ = scheduler_.get_time();
  flow->state = Flow::State::kScheduled;
  flow->balance = std::min(get_limits(*flow).quantum,
                           flow->balance + (time_ - flow->run_end_time) / kSparseShareDivisor);
  if (!flow->is_batch && !must_yield(*flow)) flow->balance = options_.burst_duration;
  if (flow->balance <= 0s) return add_to_backlog(flow);
  sparse_flows_.push_back(flow);
  if (sparse_flows_.size() > 1) return;
  // By then the requests that arrived together are all queued, so their prefetches can overlap.
  scheduler_.post(bind_weakly(&ReadScheduler::run_sparse_flows));
}

Callback ReadScheduler::bind_weakly(void (ReadScheduler::*method)()) {
  return [weak_self = std::weak_ptr(self_), method] {
    if (const auto self = weak_self.lock()) ((*self)->*method)();
  };
}

void ReadScheduler::add_to_backlog(FlowPtr flow) {
  backlogged_flows_.push_back(std::move(flow));
  if (backlogged_flows_.size() == 1) schedule_backlog();
}

void ReadScheduler::schedule_backlog() {
  backlog_yield_time_ = time_;
  admitted_count_ = 0;
  scheduler_.post_after_poll(bind_weakly(&ReadScheduler::run_backlogged_flows));
}

void ReadScheduler::run_sparse_flows() {
  for (; !sparse_flows_.empty(); sparse_flows_.pop_front()) run_flow(sparse_flows_.front());
}

// The running flow stays in the queue, so that add_to_backlog does not schedule a second run.
void ReadScheduler::run_backlogged_flows() {
  time_ = scheduler_.get_time();
  Duration other_duration = time_ - backlog_yield_time_;
  // Otherwise the transport of a long turn's reads would earn an even longer turn.
  if (must_yield(*backlogged_flows_.front())) {
    other_duration -= admitted_count_ * options_.max_transport_cost;
  }
  const TimePoint end_time =
      time_ + std::min(other_duration / kBacklogShareDivisor, kMaxBacklogTurnDuration);
  do {
    const FlowPtr flow = backlogged_flows_.front();
    // Short turns protect only the flows without a backlog.
    const Duration quantum = idle_flow_arrival_time_ > time_ - options_.sharing_duration
                                 ? get_limits(*flow).quantum
                                 : options_.exclusive_limits.quantum;
    flow->balance = !flow->is_batch && !must_yield(*flow)
                        ? options_.burst_duration
                        : std::min<Duration>(flow->balance, 0s) + quantum;
    run_flow(flow);
    backlogged_flows_.pop_front();
  } while (!backlogged_flows_.empty() && time_ < end_time);
  if (!backlogged_flows_.empty()) schedule_backlog();
}

bool ReadScheduler::must_yield(const Flow& flow) const {
  const TimePoint start_time = time_ - options_.sharing_duration;
  return database_switch_time_ > start_time || (flow.is_batch && single_read_time_ > start_time);
}

const ReadScheduler::Limits& ReadScheduler::get_limits(const Flow& flow) const {
  return must_yield(flow) ? options_.shared_limits : options_.exclusive_limits;
}

bool ReadScheduler::has_free_slot(Flow& flow) const {
  const int64_t period_index = time_.time_since_epoch() / options_.slot_period;
  if (period_index != flow.period_index) {
    flow.slot_counts = {0, period_index == flow.period_index + 1 ? flow.slot_counts[0] : 0};
    flow.period_index = period_index;
  }
  if (flow.is_delayed && flow.running_read_count >= kMaxDelayedReadCount &&
      scheduler_.get_backlog_duration() > kMinSaturationDuration) {
    return false;
  }
  return flow.slot_counts[0] + flow.slot_counts[1] < get_limits(flow).slot_count;
}

void ReadScheduler::run_flow(const FlowPtr& flow) {
  running_flow_ = flow.get();
  time_ = scheduler_.get_time();
  while (!flow->waiters.empty() && flow->balance > 0s && has_free_slot(*flow)) {
    const std::coroutine_handle<> waiter = flow->waiters.front().waiter_;
    flow->waiters.pop_front();
    size_t distance = 0;
    for (Turn& successor : flow->waiters) {
      if (++distance > kPrefetchDistance) break;
      if (successor.prefetch_) successor.prefetch_(distance);
    }
    waiter.resume();
    const TimePoint start_time = std::exchange(time_, scheduler_.get_time());
    flow->balance = std::max(flow->balance - (time_ - start_time) - options_.reply_cost, -kMaxDebt);
  }
  running_flow_ = nullptr;
  flow->run_end_time = time_;
  if (flow->waiters.empty()) {
    flow->state = Flow::State::kIdle;
  } else if (flow->balance <= 0s) {
    add_to_backlog(flow);
  } else {
    block_flow(flow);
  }
}

void ReadScheduler::block_flow(const FlowPtr& flow) {
  flow->state = Flow::State::kBlocked;
  if (std::exchange(flow->is_in_blocked_list, true)) return;
  blocked_flows_.push_back(flow);
  if (blocked_flows_.size() > 1) return;
  expiry_timer_.start(options_.slot_period, [this] {
    for (const FlowPtr& blocked_flow : std::exchange(blocked_flows_, {})) {
      blocked_flow->is_in_blocked_list = false;
      if (blocked_flow->state == Flow::State::kBlocked) activate_flow(blocked_flow);
    }
  });
}

}  // namespace pagestore
