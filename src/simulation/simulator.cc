#include "simulation/simulator.h"

#include "simulation/simulated_side_loop.h"

namespace pagestore {

namespace {

constexpr std::chrono::milliseconds kInitialUnixTime{1'700'000'000'000};

}  // namespace

SimulatedNode::SimulatedNode(Simulator& simulator, std::string name)
    : name_(std::move(name)),
      fabric_(simulator.fabric_),
      events_(simulator.loop_, name_),
      side_events_(simulator.loop_, name_),
      disk_(*this, simulator.loop_) {
  const ServiceRoute route{name_, *this, simulator.service_events_, fabric_};
  object_store_ = create_simulated_object_store(route, simulator.object_store_state_, disk_);
  if (simulator.object_store_state_.s3_model) {
    reopen_object_store_ = [this, route, &state = simulator.object_store_state_] {
      object_store_ = create_simulated_object_store(route, state, disk_);
    };
  }
  metadata_store_ = create_simulated_metadata_store(route, simulator.metadata_store_state_);
}

void SimulatedNode::crash(CrashKind kind, Callback destroy_workers) {
  fabric_.handle_crash(name_, kind == CrashKind::kProcessKill);
  events_.clear();  // Callbacks may own objects whose destructors use the workers.
  side_events_.clear();
  if (destroy_workers) destroy_workers();
  if (reopen_object_store_) reopen_object_store_();
  fabric_.handle_crash(name_, false);
  side_events_.clear();
  events_.clear();
  disk_.handle_crash(kind);
  resume();
}

TimePoint SimulatedNode::get_time() { return events_.get_time(); }

uint64_t SimulatedNode::get_unix_time_ms() {
  return (kInitialUnixTime + get_time().time_since_epoch() + clock_offset_) / 1ms;
}

uint64_t SimulatedNode::get_random() { return events_.get_loop().get_random_source().draw_bits(); }

void SimulatedNode::post(Callback callback) { events_.post(std::move(callback)); }

TimerId SimulatedNode::start_timer(Duration delay, Callback callback) {
  return events_.start_timer(delay, std::move(callback));
}

void SimulatedNode::cancel_timer(TimerId id) { events_.cancel_timer(id); }

void SimulatedNode::offload(Callback work, Callback completion) {
  events_.offload(std::move(work), std::move(completion));
}

std::unique_ptr<SideLoop> SimulatedNode::create_side_loop() {
  return create_simulated_side_loop(*this, side_events_);
}

Result<std::unique_ptr<Listener>> SimulatedNode::listen(const Address& address,
                                                        AcceptHandler on_accept) {
  return fabric_.listen(name_, events_, address, std::move(on_accept));
}

std::shared_ptr<Connection> SimulatedNode::connect(const Address& address) {
  return fabric_.connect(name_, events_, address);
}

Simulator::~Simulator() {
  // The first pass closes every connection, which adds events to the queues of its peers.
  for (int pass_index = 0; pass_index < 2; ++pass_index) {
    for (const auto& node : nodes_) node->crash(CrashKind::kProcessKill);
  }
}

SimulatedNode& Simulator::add_node(std::string name) {
  return *nodes_.emplace_back(std::make_unique<SimulatedNode>(*this, std::move(name)));
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  while (!condition()) {
    if (!loop_.run_next_event(deadline)) return condition();
  }
  return true;
}

}  // namespace pagestore
