#include "node/node_host.h"

#include <boost/asio/ip/address.hpp>
#include <charconv>

#include "base/log.h"
#include "base/machine.h"
#include "base/quote.h"
#include "metadata/etcd_store.h"
#include "metadata/node_registration.h"
#include "net/client_quota.h"
#include "net/cluster_binding.h"
#include "net/http_client.h"
#include "net/system_runtime.h"
#include "net/thread_pool.h"
#include "node/admin_server.h"
#include "node/directory_lock.h"
#include "node/heap_limiter.h"
#include "node/heap_prefaulter.h"
#include "node/node_probe.h"
#include "node/receiver_thread.h"
#include "node/termination.h"
#include "node/worker_thread.h"
#include "object_store/store_location.h"
#include "storage/version/spill_file.h"

namespace pagestore {
namespace {

// Huge pages and the allocator's caches in pool threads take tens of megabytes at any budget.
constexpr size_t kMinFastAllocatorBytes = 512 * kMiB;
constexpr Duration kPredecessorProbeTimeout = 2s;
// With the 5 s of the hand-over and the next two, this is below the 25 s after which a node exits
// in any case.
constexpr Duration kMaxStopPreparation = 18s;
// The controller pings each worker at least twice in this time.
constexpr Duration kMaxExitPreparation = 1800ms;
// Lets the workers send their last responses.
constexpr Duration kExitDelay = 10ms;

struct ListenPlan {
  std::string host;
  std::string advertised_host;
  uint32_t first_port = 0;

  [[nodiscard]] uint32_t get_port(uint32_t index) const {
    return first_port == 0 ? 0 : first_port + index;
  }
};

Status check_advertised_host(const std::string& host) {
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  boost::system::error_code parse_error;
  const auto address = boost::asio::ip::make_address(
      has_brackets ? host.substr(1, host.size() - 2) : host, parse_error);
  if (!parse_error && address.is_unspecified()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "other nodes cannot connect to {}: give --advertise-host", host);
  }
  if (parse_error &&
      (host.find_first_of(":/?#") != std::string::npos || !check_http_url("http://" + host))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the advertised host {} is not a host name or an IP address",
                      quote_text(host));
  }
  return {};
}

Result<ListenPlan> plan_listeners(const NodeOptions& options, uint32_t worker_count) {
  ASSIGN_OR_RETURN(const ListenAddress address, parse_listen_address(options.listen_address));
  ListenPlan plan{.host = address.host, .first_port = address.port};
  if (plan.first_port > 65535 - worker_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen {} needs a port of at most {} for worker_count={}",
                      quote_text(options.listen_address), 65535 - worker_count, worker_count);
  }
  plan.advertised_host = options.advertised_host.empty() ? plan.host : options.advertised_host;
  RETURN_IF_ERROR(check_advertised_host(plan.advertised_host));
  if (options.credentials != nullptr) {
    RETURN_IF_ERROR(options.credentials->check_certificate_host(plan.advertised_host));
  }
  return plan;
}

uint64_t get_memory_mib(const NodeOptions& options) {
  return options.memory_mib.value_or(std::max(get_memory_bytes() / kMiB / 2, kMinWorkerMemoryMib));
}

Result<uint32_t> choose_worker_count(SystemRuntime& runtime, const NodeOptions& options) {
  const size_t core_count = get_core_count();
  if (options.role == NodeRole::kController) return 1;
  ASSIGN_OR_RETURN(const std::optional<uint32_t> stored_count,
                   runtime.run_task(load_worker_count(runtime.get_disk(), options.data_directory)));
  // The other cores are left to the thread pool and the kernel.
  const uint32_t divisor = options.role == NodeRole::kLogServer ? 4 : 2;
  const uint32_t default_count = std::clamp<uint64_t>(
      std::min(core_count / divisor, get_memory_mib(options) / kMinDefaultWorkerMemoryMib), 1, 32);
  return options.worker_count.value_or(stored_count.value_or(default_count));
}

Status check_memory_budget(const NodeOptions& options, uint32_t worker_count) {
  const uint64_t min_mib = kMinWorkerMemoryMib * worker_count;
  const uint64_t memory_mib = get_memory_mib(options);
  if (memory_mib < min_mib || memory_mib > kMaxBudgetMib) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--memory-mib {} is not between {} (for {} workers) and {}", memory_mib,
                      min_mib, worker_count, kMaxBudgetMib);
  }
  return {};
}

Status divide_budgets(NodeOptions& options, uint32_t worker_count) {
  RETURN_IF_ERROR(check_memory_budget(options, worker_count));
  const uint64_t memory_mib = get_memory_mib(options);
  ASSIGN_OR_RETURN(const uint64_t disk_bytes, measure_usable_disk_bytes(options.data_directory));
  log_info("budgets_chosen", {{"memory_mib", memory_mib}, {"usable_disk_mib", disk_bytes / kMiB}});
  WorkerResources resources{memory_mib * kMiB / worker_count, disk_bytes / worker_count};
  if (options.disk_cache_mib)
    resources.disk_cache_bytes = *options.disk_cache_mib * kMiB / worker_count;
  RoleOptions& roles = options.role_options;
  roles.shard.storage.is_under_memory_pressure = is_heap_above_limit;
  set_client_buffer_limit(resources.memory_bytes / 8);
  set_shard_budgets(resources, roles.shard);
  set_log_budgets(resources, roles.log, roles.streams);
  // A leader holds up to four copies of an entry. Such entries are rare, so workers share this.
  roles.log.max_bytes_with_raw_wal = memory_mib * kMiB / 4;
  return {};
}

void warn_about_plaintext(const NodeOptions& options) {
  if (options.credentials == nullptr) return log_warning("running_without_tls_and_tokens");
  std::vector<std::string> urls = options.etcd_endpoints;
  urls.push_back(resolve_store_url(options.object_store_location).value_or(""));
  for (const std::string& url : urls) {
    if (url.starts_with("http://")) log_warning("service_without_tls", {{"url", url}});
  }
}

Task<bool> is_node_running(Runtime& runtime, NodeRecord node, std::string cluster_uuid) {
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(runtime);
  // Its address can have passed to a node of the same name in another cluster.
  bind_to_cluster(*endpoint, std::move(cluster_uuid));
  const Result<NodeProbe> probe = co_await probe_node(
      *endpoint, node.role, node.name, node.worker_addresses, kPredecessorProbeTimeout);
  co_return probe.has_value();
}

// A copied configuration can advertise the machine of its original. Once this process listens, it
// cannot probe that address without a timeout if the address is its own.
Status check_advertised_address(SystemRuntime& runtime, const NodeOptions& options,
                                const ListenPlan& plan) {
  if (plan.advertised_host == plan.host || plan.first_port == 0) return {};
  const NodeRecord node{
      .name = options.name,
      .role = options.role,
      .worker_addresses = {fmt::format("{}:{}", plan.advertised_host, plan.first_port)}};
  if (!runtime.run_task(is_node_running(runtime, node, /*cluster_uuid=*/""))) return {};
  return make_duplicate_name_error(node);
}

class NodeHost {
 public:
  NodeHost(NodeOptions options, SystemRuntime& runtime)
      : options_(std::move(options)), runtime_(runtime) {}

  Status run() {
    ASSIGN_OR_RETURN(const uint32_t worker_count, choose_worker_count(runtime_, options_));
    ASSIGN_OR_RETURN(const ListenPlan plan, plan_listeners(options_, worker_count));
    RETURN_IF_ERROR(check_advertised_address(runtime_, options_, plan));
    if (options_.role != NodeRole::kController) {
      RETURN_IF_ERROR(divide_budgets(options_, worker_count));
    }
    NodeRegistration registration{options_.name, options_.role, options_.zone,
                                  options_.data_directory};
    for (uint32_t index = 0; index < worker_count; ++index) {
      workers_.push_back(std::make_unique<WorkerThread>(
          options_, index, fmt::format("{}:{}", plan.host, plan.get_port(index))));
      ASSIGN_OR_RETURN(const Address bound, workers_.back()->wait_until_listening());
      registration.worker_addresses.push_back(plan.advertised_host +
                                              bound.substr(bound.rfind(':')));
    }
    ASSIGN_OR_RETURN(const auto store, open_etcd_store(runtime_, options_.etcd_endpoints));
    ASSIGN_OR_RETURN(const auto object_store,
                     open_object_store(runtime_, options_.object_store_location));
    registration.object_store = object_store.get();
    registration.is_node_running = std::bind_front(is_node_running, std::ref(runtime_));
    ASSIGN_OR_RETURN(const auto admin_server,
                     AdminServer::start({runtime_, *store, registration, options_.credentials,
                                         [this] { return check_liveness(); }},
                                        plan.host, plan.get_port(worker_count)));
    const Address http_address =
        fmt::format("{}:{}", plan.advertised_host, admin_server->get_port());
    options_.role_options.controller.http_address = http_address;
    warn_about_plaintext(options_);
    ASSIGN_OR_RETURN(const NodeIdentity identity,
                     runtime_.run_task(register_node(runtime_, *store, registration)));
    SharedStreamReceiver* receiver = nullptr;
    if (options_.role == NodeRole::kShardServer) {
      ASSIGN_OR_RETURN(receiver,
                       start_receiver_thread(options_.credentials, identity.cluster_uuid));
    }
    for (const auto& worker : workers_) worker->start_serving(identity, receiver);
    log_info("node_started",
             {{"role", options_.role},
              {"incarnation", identity.incarnation},
              {"disk_uuid", identity.disk_uuid},
              {"addresses", fmt::to_string(fmt::join(registration.worker_addresses, ","))},
              {"http_address", http_address}});
    if (options_.role != NodeRole::kController) hand_over_on_termination(*store);
    while (true) runtime_.run();
  }

 private:
  void hand_over_on_termination(MetadataStore& store) {
    set_termination_handler([this, &store] {
      runtime_.post_from_any_thread([this, &store] { tasks_.spawn(stop_gracefully(store)); });
    });
  }

  Task<> prepare_workers(WorkerThread::StopStep step, Duration timeout) {
    for (const auto& worker : workers_) worker->start_stop_preparation(step, timeout);
    while (std::ranges::any_of(workers_, &WorkerThread::is_preparing_stop)) {
      co_await sleep_for(runtime_, 5ms);
    }
  }

  Task<> stop_gracefully(MetadataStore& store) {
    co_await prepare_workers(&RoleWorker::prepare_for_stop, kMaxStopPreparation);
    co_await hand_over_or_exit(runtime_, *endpoint_, store, options_.name);
    co_await prepare_workers(&RoleWorker::prepare_for_exit, kMaxExitPreparation);
    co_await sleep_for(runtime_, kExitDelay);
    std::_Exit(0);
  }

  Status check_liveness() const {
    for (const auto& worker : workers_) RETURN_IF_ERROR(worker->check_liveness());
    return {};
  }

  NodeOptions options_;
  SystemRuntime& runtime_;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(runtime_);
  std::vector<std::unique_ptr<WorkerThread>> workers_;
  TaskGroup tasks_;
};

}  // namespace

Result<ListenAddress> parse_listen_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  ListenAddress address{.host = std::string(text.substr(0, colon_index))};
  const std::string_view port = text.substr(colon_index + 1);
  const auto [end, error] = std::from_chars(port.begin(), port.end(), address.port);
  if (colon_index == std::string::npos || address.host.empty() || error != std::errc() ||
      end != port.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not HOST:PORT with a port of at most 65535", quote_text(text));
  }
  return address;
}

Status check_node_options(const NodeOptions& options) {
  const uint32_t worker_count = options.worker_count.value_or(1);
  RETURN_IF_ERROR(plan_listeners(options, worker_count));
  if (options.memory_mib) RETURN_IF_ERROR(check_memory_budget(options, worker_count));
  if (!options.zone.empty()) RETURN_IF_ERROR(validate_identifier("zone", options.zone));
  for (const std::string& endpoint : options.etcd_endpoints) {
    const bool has_scheme = endpoint.find("://") != std::string::npos;
    RETURN_IF_ERROR(check_http_url(has_scheme ? endpoint : "https://" + endpoint));
  }
  return check_store_location(options.object_store_location);
}

Status run_node(NodeOptions options) {
  if (options.log_format == LogFormat::kJson) enable_json_log(options.name);
  if (options.log_level) set_log_level(*options.log_level);
  partition_cpus();
  exit_on_termination_signals();
  raise_descriptor_limit();
  if (options.role != NodeRole::kController) {
    const size_t memory_bytes = get_memory_mib(options) * kMiB;
    const bool is_small = memory_bytes < kMinFastAllocatorBytes;
    if (is_small) ThreadPool::disable_allocator_caches();
    start_heap_prefaulting(is_small ? 0 : memory_bytes / 32);
    start_heap_limiting(memory_bytes);
  }
  // A predecessor that has just been killed may still be exiting.
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire(options.data_directory, 2s));
  if (options.role == NodeRole::kShardServer) {
    // The indexes of the resident barriers take up to as much again.
    const Status status =
        storage::open_spill_file(options.data_directory, get_memory_mib(options) * kMiB / 32);
    if (!status) log_warning("barrier_spill_failed", {{"error", status.error()}});
  }
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(options.credentials));
  return NodeHost(std::move(options), *runtime).run();
}

}  // namespace pagestore
