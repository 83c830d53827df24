#include "admin/latency_report.h"

#include <nlohmann/json.hpp>
#include <set>

#include "metadata/records.h"
#include "net/cluster_binding.h"
#include "protocol/latency_messages.h"

namespace pagestore {
namespace {

constexpr Duration kRequestTimeout = 500ms;
constexpr uint32_t kFirstVersion = 9;

template <typename Request>
std::vector<Future<Result<typename Request::Response>>> send_requests(
    RpcEndpoint& endpoint, const std::set<Address>& addresses, const Request& request) {
  std::vector<Future<Result<typename Request::Response>>> calls;
  if (get_cluster_version(endpoint) < kFirstVersion) return calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) {
    calls.push_back(endpoint.call(address, request, kRequestTimeout));
  }
  return calls;
}

Json describe_latency(const RecentLatencies& latencies) {
  const uint64_t count = latencies.count_requests();
  if (count == 0 && latencies.max_pending_us == 0) return nullptr;
  const auto describe_quantile = [&](double fraction) {
    return count > 0 ? Json(latencies.compute_quantile(fraction) / 1us) : Json();
  };
  return {{"count", count},
          {"p50_us", describe_quantile(0.5)},
          {"p99_us", describe_quantile(0.99)},
          {"max_pending_us", latencies.max_pending_us}};
}

std::string explain_slowdown(const WriterActivity& writer) {
  const ShardId shard_id = writer.throttle.shard_id;
  switch (writer.throttle.cause) {
    case ThrottleCause::kNone:
      return "commits take over 1 s, without a limit; check the disks and links of the log servers";
    case ThrottleCause::kReplication:
      return "the log's followers are behind";
    case ThrottleCause::kJournalWrites:
      return "the disk of the log's leader is behind";
    case ThrottleCause::kJournalSpace:
      return "the journal of the log's leader is full";
    case ThrottleCause::kArchive:
      return "uploads of the log to the object store are behind";
    case ThrottleCause::kShardLag:
      return fmt::format("shard {} lags behind the log", shard_id);
    case ThrottleCause::kShardLoad:
      return fmt::format("the worker of shard {} is saturated", shard_id);
    case ThrottleCause::kShardWritePressure:
      return fmt::format("flushes or merges of shard {} are behind", shard_id);
    case ThrottleCause::kRateLimit:
      return fmt::format("the log is limited to {} bytes/s{}", writer.max_log_bytes_per_second,
                         writer.exceeds_size_limit ? ", because the size limit is exceeded" : "");
  }
  return "the cause is unknown to this version";
}

Json describe_slowdown(const WriterActivity& writer) {
  if (!writer.is_slowed()) return nullptr;
  const auto& [cause, shard_id, duration_ms] = writer.throttle;
  const bool is_throttled = cause != ThrottleCause::kNone;
  return {{"cause", is_throttled ? get_cause_name(cause) : "slow_commits"},
          {"shard_id", shard_id != ShardId::kNone ? Json(shard_id) : Json()},
          {"max_log_bytes_per_second",
           cause == ThrottleCause::kRateLimit ? Json(writer.max_log_bytes_per_second) : Json()},
          {"duration_ms", is_throttled ? Json(duration_ms) : Json()},
          {"description", explain_slowdown(writer)}};
}

std::string format_latency(std::string_view label, const Json& latency) {
  if (latency.is_null()) return "";
  const auto format_time = [&](const char* key) {
    return latency[key].is_null() ? "-"
                                  : fmt::format("{:.2f} ms", latency[key].get<double>() / 1e3);
  };
  return fmt::format("Recent {}: {}, p50 {}, p99 {}, oldest pending {}.\n", label,
                     latency["count"].dump(), format_time("p50_us"), format_time("p99_us"),
                     format_time("max_pending_us"));
}

}  // namespace

Json describe_idle_latencies() {
  return {{"read_latency", nullptr}, {"commit_latency", nullptr}, {"writer_slowdown", nullptr}};
}

Task<Json> describe_latencies(RpcEndpoint& endpoint, DatabaseRoute route) {
  std::set<Address> log_addresses;
  if (const LogMember* leader = route.find_log_leader()) log_addresses = {leader->location.address};
  std::set<Address> shard_addresses;
  for (const ShardPlacement& shard : route.shards) {
    for (const WorkerLocation& replica : shard.replicas) shard_addresses.insert(replica.address);
  }
  const auto log_calls =
      send_requests(endpoint, log_addresses, ListWriterActivityRequest{route.database_id});
  const auto shard_calls =
      send_requests(endpoint, shard_addresses, GetReadLatenciesRequest{route.database_id});
  Json document = describe_idle_latencies();
  for (const auto& call : log_calls) {
    const auto response = co_await call;
    if (!response || response->writers.empty()) continue;
    document["commit_latency"] = describe_latency(response->writers.front().commits);
    document["writer_slowdown"] = describe_slowdown(response->writers.front());
  }
  RecentLatencies reads;
  for (const auto& call : shard_calls) {
    if (const Result<RecentLatencies> latencies = co_await call) reads.add_latencies(*latencies);
  }
  document["read_latency"] = describe_latency(reads);
  co_return document;
}

std::string format_latencies(const Json& document) {
  std::string text = format_latency("reads", document["read_latency"]) +
                     format_latency("commits", document["commit_latency"]);
  if (const Json& slowdown = document["writer_slowdown"]; !slowdown.is_null()) {
    text += fmt::format("The writer is slowed: {}.\n", slowdown["description"].get<std::string>());
  }
  return text;
}

Task<Result<Json>> describe_slowed_writers(AdminSession session) {
  CO_ASSIGN_OR_RETURN(const auto servers,
                      co_await session.client.call_controller(ListServersRequest{}));
  std::set<Address> addresses;
  for (const ServerSummary& server : servers) {
    if (server.role != to_string(NodeRole::kLogServer) || !server.is_up) continue;
    addresses.insert(server.worker_addresses.begin(), server.worker_addresses.end());
  }
  std::vector<WriterActivity> writers;
  uint64_t writer_count = 0;
  for (const auto& call : send_requests(session.endpoint, addresses, ListWriterActivityRequest{})) {
    const auto response = co_await call;
    if (!response) continue;
    writers.insert(writers.end(), response->writers.begin(), response->writers.end());
    writer_count += response->writer_count;
  }
  // A rate limit is intended, and must not displace a fault from the list.
  std::ranges::sort(writers, {}, [](const WriterActivity& writer) {
    return std::pair(writer.throttle.cause == ThrottleCause::kRateLimit, writer.database_id);
  });
  writers.resize(std::min(writers.size(), ListWriterActivityRequest::kMaxListedCount));
  Json elements = Json::array();
  for (const WriterActivity& writer : writers) {
    elements.push_back({{"name", writer.database_name},
                        {"id", writer.database_id},
                        {"commit_latency", describe_latency(writer.commits)},
                        {"writer_slowdown", describe_slowdown(writer)}});
  }
  co_return Json{{"slowed_writer_count", writer_count}, {"slowed_writers", elements}};
}

}  // namespace pagestore
