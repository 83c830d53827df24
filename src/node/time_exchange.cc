#include "node/time_exchange.h"

#include <algorithm>
#include <map>

#include "metadata/records.h"
#include "protocol/node_messages.h"
#include "security/token_clock.h"

namespace pagestore {
namespace {

using ClockReading = ExchangeTimeRequest::Response;

constexpr Duration kExchangeInterval = 1s;
constexpr Duration kExchangeTimeout = 2s;
constexpr uint64_t kMaxSpreadSeconds = 5;  // Of readings that agree. Exceeds kExchangeTimeout.

Task<Result<ClockReading>> exchange_time(const WorkerContext& context,
                                         ExchangeTimeRequest request) {
  const ClockReading& reading = request.previous_reading;
  if (reading.node_name == context.node.name && reading.incarnation == context.node.incarnation) {
    set_cluster_time(reading.boot_seconds, request.cluster_unix_seconds);
  }
  co_return ClockReading{context.node.name, context.node.incarnation, get_boot_seconds(),
                         context.runtime.get_unix_time_ms() / 1000};
}

Task<Result<std::vector<Stored<NodeRecord>>>> load_current_nodes(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(auto nodes, co_await load_records<NodeRecord>(store, kNodePrefix));
  CO_ASSIGN_OR_RETURN(const auto servers,
                      co_await load_records<ServerRecord>(store, kServerPrefix));
  // Such a controller has not started since a recovery.
  std::erase_if(nodes, [](const auto& node) { return node.record.worker_addresses.empty(); });
  for (const Stored<ServerRecord>& server : servers) {
    if (!server.record.is_lost) continue;
    std::erase_if(nodes, [&](const Stored<NodeRecord>& node) {
      return node.record.name == server.record.node.name &&
             node.record.incarnation == server.record.node.incarnation;
    });
  }
  co_return nodes;
}

// Keeps the previous list during an outage of etcd.
Task<> update_nodes(const WorkerContext& context, std::vector<Stored<NodeRecord>>& nodes) {
  for (;; co_await sleep_for(context.runtime, kExchangeInterval)) {
    if (auto loaded = co_await load_current_nodes(context.metadata_store)) {
      nodes = std::move(*loaded);
    }
  }
}

// Returns a time on which a majority of node_count nodes agree.
std::optional<uint64_t> find_majority_time(std::vector<uint64_t> times, size_t node_count) {
  std::ranges::sort(times);
  const size_t distance = node_count / 2;
  for (size_t index = 0; index + distance < times.size(); ++index) {
    if (times[index + distance] - times[index] <= kMaxSpreadSeconds) {
      return times[index + distance / 2];
    }
  }
  return std::nullopt;
}

Task<> run_exchange(const WorkerContext& context, std::vector<Stored<NodeRecord>> nodes) {
  std::vector<Future<Result<ClockReading>>> replies;
  const auto send_request = [&](size_t index, const ExchangeTimeRequest& request) {
    replies.push_back(context.endpoint.call(nodes[index].record.worker_addresses.front(), request,
                                            kExchangeTimeout));
  };
  for (size_t index = 0; index < nodes.size(); ++index) send_request(index, {});
  std::map<size_t, ClockReading> readings_by_index;
  std::vector<uint64_t> times;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<ClockReading> reading = co_await replies[index];
    if (!reading || reading->node_name != nodes[index].record.name) continue;
    readings_by_index[index] = *reading;
    times.push_back(reading->unix_seconds);
  }
  const std::optional<uint64_t> time = find_majority_time(std::move(times), nodes.size());
  if (!time) co_return;
  replies.clear();
  for (const auto& [index, reading] : readings_by_index) send_request(index, {reading, *time});
  for (auto& reply : replies) std::ignore = co_await reply;
}

}  // namespace

void serve_time_exchange(WorkerContext& context, TaskGroup& tasks) {
  context.endpoint.handle_request<ExchangeTimeRequest>(
      tasks, [&context](ExchangeTimeRequest request, const RpcChannelPtr& /*channel*/) {
        return exchange_time(context, std::move(request));
      });
}

Task<> distribute_cluster_time(WorkerContext& context) {
  std::vector<Stored<NodeRecord>> nodes;
  TaskGroup tasks;
  tasks.spawn(update_nodes(context, nodes));
  for (;; co_await sleep_for(context.runtime, kExchangeInterval)) {
    co_await run_exchange(context, nodes);
  }
}

}  // namespace pagestore
