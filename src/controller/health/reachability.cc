#include "controller/health/reachability.h"

#include <absl/strings/escaping.h>

#include "base/log.h"
#include "controller/server_registry.h"
#include "metadata/store_identity.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr const char* kReachabilityKey = "pagestore/reachability";
constexpr Duration kReportInterval = 1s;
constexpr Duration kStoreProbeTimeout = 3s;
// The difference keeps a store that is slow for both controllers from changing the term.
constexpr Duration kHolderUploadTimeout = 5s;
constexpr Duration kStandbyUploadTimeout = 2s;
// The holder probes uploads after backups have been in progress in this many consecutive intervals.
constexpr int kMinBusyIntervalCount = 3;
constexpr Duration kUploadPollInterval = 100ms;
constexpr Duration kPingTimeout = 1s;
constexpr Duration kReportLifetime = 2 * (kReportInterval + kStoreProbeTimeout);
// The end of a common outage can precede one probe of the standby, but not several.
constexpr int kMinInferiorReportCount = 3;
constexpr size_t kMaxPingedServerCount = 16;  // Of each role.

// The bits of a set of dependencies.
constexpr uint32_t kObjectStore = 1;
constexpr std::array kServerRoles{std::pair(NodeRole::kLogServer, 2U),
                                  std::pair(NodeRole::kShardServer, 4U)};
// Only while the store can be read. A standby probes it only if the holder lacks it.
constexpr uint32_t kUploads = 8;

struct ReachabilityRecord {
  static constexpr Format kFormat{"PSRB", 1};

  uint64_t term_id = 0;
  uint32_t unreachable_mask = 0;
  uint64_t outage_id = 0;  // Differs if the holder has reached everything between two reports.
};

Task<bool> run_probe(Runtime& runtime, Task<Status> probe, Duration timeout) {
  std::optional<Status> status;
  Signal signal(runtime);
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(probe), status, signal));
  if (!status) co_await signal.wait_until(runtime.get_time() + timeout);
  co_return status.has_value() && status->has_value();
}

Task<bool> probe_object_store(const WorkerContext& context) {
  const std::string& object_name = context.node.store_identity_name;
  if (object_name.empty()) co_return true;
  co_return co_await run_probe(
      context.runtime, check_store_identity(context.object_store, object_name), kStoreProbeTimeout);
}

Task<bool> probe_uploads(const WorkerContext& context, Duration timeout) {
  // The name of an object cannot have uppercase letters.
  const std::string prober_name = "controller-" + absl::BytesToHexString(context.node.name);
  return run_probe(context.runtime, probe_store_upload(context.object_store, prober_name), timeout);
}

Task<> update_upload_state(const WorkerContext& context, bool& lacks_uploads) {
  lacks_uploads = !co_await probe_uploads(context, kHolderUploadTimeout);
}

uint32_t get_unreachable_role_mask(const ServerMonitor& monitor) {
  uint32_t mask = 0;
  for (const auto& [role, bit] : kServerRoles) {
    if (monitor.is_role_unreachable(role)) mask |= bit;
  }
  return mask;
}

// Returns false if role has servers, and none of a random sample answers.
Task<bool> probe_servers(const WorkerContext& context, std::vector<Stored<ServerRecord>> servers,
                         NodeRole role) {
  std::erase_if(servers, [&](const auto& server) { return server.record.node.role != role; });
  if (servers.empty()) co_return true;
  std::vector<Future<Result<PingRequest::Response>>> replies;
  for (size_t index = 0; index < std::min(servers.size(), kMaxPingedServerCount); ++index) {
    std::swap(servers[index],
              servers[index + context.runtime.get_random() % (servers.size() - index)]);
    replies.push_back(context.endpoint.call(servers[index].record.node.worker_addresses.front(),
                                            PingRequest{}, kPingTimeout));
  }
  for (size_t index = 0; index < replies.size(); ++index) {
    const ServerRecord& server = servers[index].record;
    const auto reply = co_await replies[index];
    if (reply && !is_removed(server) && reply->node_name == server.node.name &&
        reply->incarnation == server.node.incarnation) {
      co_return true;
    }
  }
  co_return false;
}

// Returns true if this controller's unreachable dependencies are a proper subset of holder_mask.
Task<bool> reaches_more_dependencies(const WorkerContext& context,
                                     const std::vector<Stored<ServerRecord>>& servers,
                                     uint32_t holder_mask) {
  uint32_t mask = co_await probe_object_store(context) ? 0 : kObjectStore;
  for (const auto& [role, bit] : kServerRoles) {
    if (!co_await probe_servers(context, servers, role)) mask |= bit;
  }
  // This probe can be slow, so it runs only if it decides the result.
  if ((mask | kUploads) == holder_mask)
    co_return co_await probe_uploads(context, kStandbyUploadTimeout);
  co_return mask != holder_mask && (mask & ~holder_mask) == 0;
}

}  // namespace

Task<> report_reachability(const WorkerContext& context, const ServerMonitor& monitor,
                           BackupWriter& backups, uint64_t term_id) {
  uint64_t outage_id = 0;
  int busy_interval_count = 0;
  bool lacks_uploads = false;
  TaskGroup upload_probe;
  for (bool lacks_store = false;;) {
    co_await sleep_for(context.runtime, kReportInterval);
    // An idle cluster sends no requests to the object store.
    const bool is_busy = backups.poll_activity();
    if (is_busy || lacks_store || lacks_uploads)
      lacks_store = !co_await probe_object_store(context);
    busy_interval_count = is_busy && !lacks_store ? busy_interval_count + 1 : 0;
    if (lacks_uploads || busy_interval_count == kMinBusyIntervalCount) {
      busy_interval_count = 0;
      if (!lacks_store && upload_probe.get_task_count() == 0) {
        upload_probe.spawn(update_upload_state(context, lacks_uploads));
      }
    }
    // Each report of kUploads alone needs its own failed probe. One of servers must not wait for
    // it.
    while (!lacks_store && upload_probe.get_task_count() > 0 &&
           get_unreachable_role_mask(monitor) == 0) {
      co_await sleep_for(context.runtime, kUploadPollInterval);
    }
    if (lacks_store) lacks_uploads = false;
    const uint32_t mask = (lacks_store ? kObjectStore : 0) | (lacks_uploads ? kUploads : 0) |
                          get_unreachable_role_mask(monitor);
    if (mask == 0) {
      ++outage_id;
      continue;
    }
    std::ignore = co_await context.metadata_store.commit(
        {{}, {{kReachabilityKey, encode_record(ReachabilityRecord{term_id, mask, outage_id})}}});
  }
}

ReachabilityComparator::ReachabilityComparator(const WorkerContext& context) : context_(context) {
  tasks_.spawn(compare_reports());
}

bool ReachabilityComparator::should_replace_holder(const TermRecord& term) const {
  return term.term_id == term_id_ && inferior_report_count_ >= kMinInferiorReportCount &&
         context_.runtime.get_time() < expiry_time_;
}

Task<> ReachabilityComparator::compare_reports() {
  // As of the first counted report. A server that has restarted since then fails the probe, because
  // the holder may not have reconnected to it yet.
  std::vector<Stored<ServerRecord>> servers;
  for (uint64_t revision = 0, counted_outage_id = 0;;) {
    co_await sleep_for(context_.runtime, kReportInterval / 2);
    const auto report =
        co_await load_record<ReachabilityRecord>(context_.metadata_store, kReachabilityKey);
    if (!report || report->revision <= revision) continue;
    revision = report->revision;
    const auto [term_id, holder_mask, outage_id] = report->record;
    if (term_id != term_id_ || outage_id != counted_outage_id) inferior_report_count_ = 0;
    term_id_ = term_id;
    counted_outage_id = outage_id;
    if (inferior_report_count_ == 0) {
      auto records = co_await load_records<ServerRecord>(context_.metadata_store, kServerPrefix);
      if (!records) continue;
      servers = std::move(*records);
    }
    const bool is_inferior = co_await reaches_more_dependencies(context_, servers, holder_mask);
    const TimePoint now = context_.runtime.get_time();
    if (now >= expiry_time_) inferior_report_count_ = 0;
    inferior_report_count_ = is_inferior ? inferior_report_count_ + 1 : 0;
    expiry_time_ = now + kReportLifetime;
    if (inferior_report_count_ == kMinInferiorReportCount) {
      log_warning("active_controller_cut_off",
                  {{"lacks_object_store", (holder_mask & kObjectStore) != 0},
                   {"lacks_uploads", (holder_mask & kUploads) != 0},
                   {"lacks_servers", (holder_mask & ~(kObjectStore | kUploads)) != 0}});
    }
  }
}

}  // namespace pagestore
