#include "tests/simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include "log/journal/journal_end_record.h"
#include "metadata/records.h"

namespace pagestore::simulation {

namespace {

constexpr size_t kLogReplicaCount = 3;
constexpr std::array kCrashKinds{CrashKind::kProcessKill, CrashKind::kPowerLoss,
                                 CrashKind::kPowerLossDroppingAllUnsynced};
constexpr std::array kRoles{NodeRole::kLogServer, NodeRole::kLogServer, NodeRole::kShardServer,
                            NodeRole::kShardServer, NodeRole::kController};

}  // namespace

FaultInjector::FaultInjector(Simulator& simulator, std::vector<SimulatedServer*> servers,
                             std::vector<std::string> client_hosts,
                             std::function<size_t()> get_acknowledged_count,
                             SimulatedServer* corrupted_log_server)
    : simulator_(simulator),
      random_(simulator.get_random_source()),
      servers_(std::move(servers)),
      hosts_(std::move(client_hosts)),
      get_acknowledged_count_(std::move(get_acknowledged_count)),
      unreliable_log_server_(corrupted_log_server != nullptr
                                 ? corrupted_log_server
                                 : &choose_server(NodeRole::kLogServer)),
      healthy_network_(simulator.get_network().get_faults()),
      healthy_disk_(servers_.front()->get_node().get_disk().get_faults()),
      healthy_object_store_(simulator.get_object_store_state().faults),
      healthy_metadata_store_(simulator.get_metadata_store_state().faults),
      has_corrupted_log_server_(corrupted_log_server != nullptr) {
  for (const SimulatedServer* server : servers_) hosts_.push_back(server->get_name());
  hosts_.insert(hosts_.end(), {kObjectStoreHost, kMetadataStoreHost});
}

void FaultInjector::run_with_faults(Duration duration, bool may_destroy) {
  using Self = FaultInjector;
  std::vector<Fault> faults;
  for (const Fault fault :
       {&Self::crash_server, &Self::crash_server, &Self::crash_group, &Self::interrupt_elections,
        &Self::pause_server, &Self::isolate_host, &Self::block_link, &Self::split_network,
        &Self::reset_connections, &Self::degrade_network, &Self::slow_down_disk, &Self::fail_disk,
        &Self::lose_disk, &Self::lose_disk_of_only_follower, &Self::corrupt_disk,
        &Self::degrade_object_store, &Self::degrade_metadata_store}) {
    if (random_.draw_boolean(0.4)) faults.push_back(fault);
  }
  if (may_destroy) faults.push_back(&Self::destroy_server);
  const Duration mean_interval =
      random_.draw_duration(400ms, 1500ms) / (1 << random_.draw_below(3));
  const TimePoint end_time = simulator_.get_time() + duration;
  while (simulator_.get_time() < end_time) {
    SimulatedServer& server = random_.draw_boolean(0.5) ? *unreliable_log_server_ : choose_server();
    snapshots_[server.get_name()].push_back(server.get_node().get_disk().take_snapshot());
    run_until_next_fault(mean_interval);
    if (faults.empty()) continue;
    (this->*random_.draw_element(faults))();
    ++fault_count_;
  }
  run_until([] { return false; }, random_.draw_duration(0s, mean_interval));
}

void FaultInjector::heal() {
  spdlog::info("fault: none from now on");
  while (!scheduled_actions_.empty())
    scheduled_actions_.extract(scheduled_actions_.begin()).mapped()();
}

// Most faults come shortly after an acknowledgement, or after a change of a route or of the set of
// objects, because protocols with several steps are then in progress.
void FaultInjector::run_until_next_fault(Duration mean_interval) {
  const auto is_never = [] { return false; };
  run_until(is_never, random_.draw_duration(0s, mean_interval));
  const MetadataStoreState& metadata = simulator_.get_metadata_store_state();
  const ObjectStoreState& objects = simulator_.get_object_store_state();
  const uint64_t start_revision = metadata.revision;
  const size_t object_count = objects.objects.size();
  const size_t acknowledged_count = get_acknowledged_count_();
  uint64_t seen_revision = start_revision;
  const std::array<std::function<bool()>, 4> triggers{
      is_never, [&] { return objects.objects.size() != object_count; },
      [&] { return get_acknowledged_count_() != acknowledged_count; },
      [&] {
        return std::exchange(seen_revision, metadata.revision) != metadata.revision &&
               get_routing_revision() > start_revision;
      }};
  run_until(random_.draw_element(triggers), mean_interval);
  run_until(is_never, random_.draw_duration(0s, 40ms) / (1 << random_.draw_below(10)));
}

void FaultInjector::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const TimePoint deadline = simulator_.get_time() + timeout;
  while (!scheduled_actions_.empty() && scheduled_actions_.begin()->first <= deadline) {
    if (simulator_.run_until(condition,
                             scheduled_actions_.begin()->first - simulator_.get_time())) {
      return;
    }
    scheduled_actions_.extract(scheduled_actions_.begin()).mapped()();
  }
  simulator_.run_until(condition, deadline - simulator_.get_time());
}

void FaultInjector::schedule(Duration delay, Callback action) {
  scheduled_actions_.emplace(simulator_.get_time() + delay, std::move(action));
}

Duration FaultInjector::draw_fault_duration() {
  constexpr std::array<Duration, 6> kLimits{20ms, 300ms, 1s, 1s, 3s, 12s};
  return random_.draw_duration(0s, random_.draw_element(kLimits));
}

SimulatedServer& FaultInjector::choose_server() {
  SimulatedServer* leader = random_.draw_boolean(0.2) ? find_log_leader() : nullptr;
  return leader != nullptr ? *leader : choose_server(random_.draw_element(kRoles));
}

SimulatedServer& FaultInjector::choose_server(NodeRole role) {
  const std::vector<SimulatedServer*> servers = get_servers(role);
  return *random_.draw_element(servers);
}

std::vector<SimulatedServer*> FaultInjector::get_servers(NodeRole role) {
  std::vector<SimulatedServer*> servers = servers_;
  std::erase_if(servers, [&](const SimulatedServer* server) { return server->get_role() != role; });
  return servers;
}

SimulatedServer* FaultInjector::find_log_leader() {
  const auto& entries = simulator_.get_metadata_store_state().entries;
  const auto entry = entries.lower_bound(kDatabasePrefix);
  if (entry == entries.end() || !entry->first.starts_with(kDatabasePrefix)) return nullptr;
  const std::string name = decode_record<DatabaseRecord>(entry->second)->record.log.leader_name;
  const auto server = std::ranges::find(servers_, name, &SimulatedServer::get_name);
  return server == servers_.end() ? nullptr : *server;
}

std::string FaultInjector::choose_host() {
  return random_.draw_boolean(0.5) ? choose_server().get_name() : random_.draw_element(hosts_);
}

uint64_t FaultInjector::get_routing_revision() const {
  const auto& entries = simulator_.get_metadata_store_state().entries;
  uint64_t revision = 0;
  for (auto entry = entries.lower_bound(kRoutingPrefix);
       entry != entries.end() && entry->first.starts_with(kRoutingPrefix); ++entry) {
    revision = std::max(revision, entry->second.revision);
  }
  return revision;
}

void FaultInjector::crash_and_restart(SimulatedServer& server, Duration downtime) {
  const CrashKind kind = random_.draw_element(kCrashKinds);
  spdlog::info("fault: crash of {}: kind={} downtime_ms={}", server.get_name(),
               static_cast<int>(kind), downtime / 1ms);
  server.crash(kind);
  if (kind != CrashKind::kProcessKill) isolate_for(server.get_name(), downtime);
  schedule(downtime, [&server] { server.start(); });
}

void FaultInjector::isolate_for(const std::string& host, Duration duration) {
  spdlog::info("fault: isolation of {}: duration_ms={}", host, duration / 1ms);
  simulator_.get_network().isolate(host);
  schedule(duration, [this, host] { simulator_.get_network().end_isolation(host); });
}

// The server is not running.
void FaultInjector::damage_disk(SimulatedServer& server) {
  SimulatedDisk& disk = server.get_node().get_disk();
  const std::vector<DiskSnapshot>& snapshots = snapshots_[server.get_name()];
  if (snapshots.empty() || random_.draw_boolean(0.4)) {
    spdlog::info("fault: empty disk of {}", server.get_name());
    return disk.wipe();
  }
  spdlog::info("fault: disk rollback of {}", server.get_name());
  disk.restore_snapshot(random_.draw_element(snapshots));
  if (random_.draw_boolean(0.5)) {
    // As after an outage of etcd, nothing reveals the rollback.
    std::erase_if(simulator_.get_metadata_store_state().entries,
                  [](const auto& entry) { return entry.first.starts_with(kJournalEndPrefix); });
  }
}

void FaultInjector::flip_bits(SimulatedServer& server) {
  SimulatedDisk& disk = server.get_node().get_disk();
  std::vector<std::string> paths = disk.get_file_paths();
  // A node whose identity file is damaged refuses to start, which needs an operator.
  std::erase_if(paths, [](const std::string& path) { return std::ranges::count(path, '/') < 3; });
  for (size_t count = random_.draw_between(1, 8); count > 0 && !paths.empty(); --count) {
    const std::string& path = random_.draw_element(paths);
    const size_t byte_count = disk.read_file(path)->size();
    if (byte_count == 0) continue;
    const uint64_t offset = random_.draw_below(byte_count) >> random_.draw_below(4);
    spdlog::info("fault: bit flip on {}: path={} offset={}", server.get_name(), path, offset);
    disk.flip_bit(path, offset, random_.draw_below(8));
  }
}

void FaultInjector::degrade_service(ServiceFaults& faults) {
  switch (random_.draw_below(4)) {
    case 0:
      faults.is_unavailable = true;
      break;
    case 1:
      faults.max_latency = random_.draw_duration(50ms, 1500ms);
      break;
    case 2:
      faults.failure_probability = 0.3;
      break;
    default:
      faults.ambiguous_failure_probability = 0.3;
      faults.max_effect_delay = random_.draw_duration(10ms, 5s);
  }
  faults.failure_delay = random_.draw_duration(1ms, 1s);
}

void FaultInjector::crash_server() { crash_and_restart(choose_server(), draw_fault_duration()); }

void FaultInjector::crash_group() {
  const Duration max_downtime = draw_fault_duration();
  for (SimulatedServer* server :
       random_.draw_boolean(0.3) ? servers_ : get_servers(random_.draw_element(kRoles))) {
    crash_and_restart(*server, random_.draw_duration(0s, max_downtime));
  }
}

void FaultInjector::destroy_server() {
  SimulatedServer* server = &choose_server();
  const std::vector<SimulatedServer*> peers = get_servers(server->get_role());
  if (server->get_role() == NodeRole::kLogServer) {
    if (peers.size() <= kLogReplicaCount) return;
    server = unreliable_log_server_;
  }
  if (std::ranges::any_of(peers, &SimulatedServer::is_destroyed)) return;
  spdlog::info("fault: destruction of {}", server->get_name());
  server->destroy();
  if (random_.draw_boolean(0.5)) simulator_.get_network().isolate(server->get_name());
}

// Cuts off several successive leaders, each during its election or its first entries.
void FaultInjector::interrupt_elections() {
  for (uint64_t count = random_.draw_between(2, 5); count > 0; --count) {
    SimulatedServer* leader = find_log_leader();
    if (leader == nullptr) return;
    if (random_.draw_boolean(0.3)) {
      crash_and_restart(*leader, random_.draw_duration(0s, 500ms));
    } else {
      isolate_for(leader->get_name(), random_.draw_duration(400ms, 800ms));
    }
    const MetadataStoreState& metadata = simulator_.get_metadata_store_state();
    uint64_t seen_revision = metadata.revision;
    run_until(
        [&] {
          return std::exchange(seen_revision, metadata.revision) != metadata.revision &&
                 find_log_leader() != leader;
        },
        1s);
    run_until([] { return false; }, random_.draw_duration(0s, 40ms));
  }
}

void FaultInjector::pause_server() {
  SimulatedNode& node = choose_server().get_node();
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: pause of {}: duration_ms={}", node.get_name(), duration / 1ms);
  node.pause();
  schedule(duration, [&node] { node.resume(); });
}

void FaultInjector::isolate_host() { isolate_for(choose_host(), draw_fault_duration()); }

// Also cuts a server off from the controllers alone, after which it goes on as a zombie.
void FaultInjector::block_link() {
  std::vector<std::pair<std::string, std::string>> links{{choose_host(), choose_host()}};
  const auto [from_host, to_host] = links.front();
  if (random_.draw_boolean(0.5)) links.emplace_back(to_host, from_host);
  if (random_.draw_boolean(0.5)) {
    for (const SimulatedServer* controller : get_servers(NodeRole::kController)) {
      links.emplace_back(controller->get_name(), from_host);
    }
  }
  const Duration duration = draw_fault_duration();
  for (const auto& link : links) {
    spdlog::info("fault: blocked link from {} to {}: duration_ms={}", link.first, link.second,
                 duration / 1ms);
    simulator_.get_network().block_link(link.first, link.second);
    schedule(duration,
             [this, link] { simulator_.get_network().unblock_link(link.first, link.second); });
  }
}

void FaultInjector::split_network() {
  std::array<std::vector<std::string>, 2> sides;
  for (const std::string& host : hosts_) sides[random_.draw_boolean(0.3)].push_back(host);
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: partition of {}: duration_ms={}", fmt::join(sides[1], ","), duration / 1ms);
  NetworkFabric& network = simulator_.get_network();
  for (const std::string& first_host : sides[0]) {
    for (const std::string& second_host : sides[1]) {
      network.partition(first_host, second_host);
      schedule(duration, [&network, first_host, second_host] {
        network.unblock_link(first_host, second_host);
        network.unblock_link(second_host, first_host);
      });
    }
  }
}

void FaultInjector::reset_connections() {
  const std::string host = choose_host();
  spdlog::info("fault: reset of the connections of {}", host);
  simulator_.get_network().reset_connections(host);
}

void FaultInjector::degrade_network() {
  spdlog::info("fault: unreliable network");
  NetworkFaults& faults = simulator_.get_network().get_faults();
  faults.max_latency = random_.draw_duration(1ms, 50ms);
  if (random_.draw_boolean(0.5)) faults.delay_spike_probability = 0.02;
  if (random_.draw_boolean(0.5)) faults.reset_probability = 0.02;
  if (random_.draw_boolean(0.3)) faults.silent_loss_probability = 0.005;
  schedule(draw_fault_duration(), [this, &faults] { faults = healthy_network_; });
}

void FaultInjector::slow_down_disk() {
  SimulatedNode& node = choose_server().get_node();
  spdlog::info("fault: slow disk of {}", node.get_name());
  DiskFaults& faults = node.get_disk().get_faults();
  faults.max_latency = random_.draw_duration(10ms, 500ms);
  schedule(draw_fault_duration(), [this, &faults] { faults = healthy_disk_; });
}

// Often adds a log server, because few runs would otherwise have a failed write of a journal.
void FaultInjector::fail_disk() {
  SimulatedServer& server = choose_server();
  fail_disk_of_node(server.get_node());
  if (random_.draw_boolean(0.5) && &server != unreliable_log_server_)
    fail_disk_of_node(unreliable_log_server_->get_node());
}

void FaultInjector::fail_disk_of_node(SimulatedNode& node) {
  DiskFaults& faults = node.get_disk().get_faults();
  const double probability = random_.draw_boolean(0.5) ? 1 : 0.1;
  const uint64_t kind = random_.draw_below(3);
  if (kind == 0) faults.capacity_bytes = node.get_disk().get_used_bytes();
  if (kind == 1) faults.write_failure_probability = probability;
  if (kind == 2) faults.read_failure_probability = probability;
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: {} disk of {}: duration_ms={}",
               std::array{"full", "unwritable", "unreadable"}[kind], node.get_name(),
               duration / 1ms);
  schedule(duration, [this, &faults] { faults = healthy_disk_; });
}

void FaultInjector::lose_disk() {
  SimulatedServer* server = &choose_server();
  if (server->get_role() == NodeRole::kLogServer) server = unreliable_log_server_;
  crash_and_restart(*server, draw_fault_duration());
  damage_disk(*server);
}

// Entries are committed by the leader and one follower, which then forgets them while the leader
// is unreachable.
void FaultInjector::lose_disk_of_only_follower() {
  SimulatedServer* leader = find_log_leader();
  if (leader == nullptr) return;
  const Duration lag_duration = random_.draw_duration(20ms, 500ms);
  for (SimulatedServer* server : get_servers(NodeRole::kLogServer)) {
    if (server == leader || server == unreliable_log_server_) continue;
    isolate_for(server->get_name(), lag_duration);
  }
  run_until([] { return false; }, lag_duration - 1us);
  isolate_for(leader->get_name(), random_.draw_duration(1s, 4s));
  crash_and_restart(*unreliable_log_server_, random_.draw_duration(0s, 100ms));
  damage_disk(*unreliable_log_server_);
}

void FaultInjector::corrupt_disk() {
  SimulatedServer& server =
      random_.draw_boolean(0.5) ? *unreliable_log_server_ : choose_server(NodeRole::kShardServer);
  flip_bits(server);
  has_corrupted_log_server_ |= &server == unreliable_log_server_;
  if (random_.draw_boolean(0.3)) crash_and_restart(server, draw_fault_duration());
}

void FaultInjector::degrade_object_store() {
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: unreliable object store: duration_ms={}", duration / 1ms);
  ServiceFaults& faults = simulator_.get_object_store_state().faults;
  degrade_service(faults);
  schedule(duration, [this, &faults] { faults = healthy_object_store_; });
}

void FaultInjector::degrade_metadata_store() {
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: unreliable metadata store: duration_ms={}", duration / 1ms);
  ServiceFaults& faults = simulator_.get_metadata_store_state().faults;
  degrade_service(faults);
  schedule(duration, [this, &faults] { faults = healthy_metadata_store_; });
}

}  // namespace pagestore::simulation
