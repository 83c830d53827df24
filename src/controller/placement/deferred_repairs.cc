#include "controller/placement/deferred_repairs.h"

#include "base/metrics.h"
#include "controller/placement/placement_repair.h"

namespace pagestore {
namespace {

Gauge& deferred_gauge =
    get_gauge("controller_deferred_repairs", "Idle databases that wait for the return of a server");

constexpr Duration kRepairInterval = 5ms;

// An operation in progress, or the hand-over of a stopping server, waits for such a database.
bool is_changing(const DatabaseRecord& database) {
  return !database.log.is_created || !database.log.leaving_members.empty() || database.split ||
         database.merge || std::ranges::any_of(database.shards, [](const ShardRecord& shard) {
           return shard.replicas.size() > 1 || shard.is_changing_workers();
         });
}

bool needs_member_replacement(const TermContext& context, const LogRecord& log) {
  return std::ranges::any_of(log.members, [&](const LogMemberRecord& member) {
    const std::string& name = member.worker.node_name;
    return is_disk_lost(context.catalog, member) ||
           context.monitor.get_health(name) == ServerHealth::kLost ||
           context.catalog.find_server(name)->record.is_draining;
  });
}

// Returns false if the process that was appointed has ended, is stopping or does not answer.
bool has_running_leader(const TermContext& context, const LogRecord& log) {
  const CatalogServer* server = context.catalog.find_server(log.leader_name);
  return server != nullptr && server->record.node.incarnation == log.leader_incarnation &&
         context.monitor.get_health(log.leader_name) <= ServerHealth::kUnknown;
}

}  // namespace

DeferredRepairs::~DeferredRepairs() { deferred_gauge.Set(0); }

void DeferredRepairs::update_gauge() const {
  size_t count = 0;
  for (const auto& [name, server] : servers_) count += server.database_ids.size();
  deferred_gauge.Set(static_cast<double>(count));
}

std::vector<DatabaseId> DeferredRepairs::update_server(const std::string& node_name) {
  const ServerRecord& record = context_.catalog.find_server(node_name)->record;
  const ServerHealth health = context_.monitor.get_health(node_name);
  // A restarted log replica counts in no majority until its log has a leader.
  const bool hands_over_logs =
      record.node.role == NodeRole::kLogServer && context_.monitor.is_stopping(node_name);
  std::vector<DatabaseId> released_ids;
  if ((health == ServerHealth::kSuspected || health == ServerHealth::kFailed) && !record.is_lost &&
      !record.is_draining && !hands_over_logs) {
    const auto [entry, is_new] = servers_.try_emplace(node_name);
    if (is_new) {
      entry->second.due_time = context_.runtime.get_time() + context_.options.idle_repair_delay;
    }
  } else if (auto entry = servers_.extract(node_name)) {
    FifoSet<DatabaseId>& ids = entry.mapped().database_ids;
    while (!ids.empty()) released_ids.push_back(ids.pop_front());
    update_gauge();
  }
  affected_count_ = 0;
  for (const auto& [name, server] : servers_) {
    affected_count_ += context_.catalog.find_server(name)->database_ids.size();
  }
  return released_ids;
}

bool DeferredRepairs::try_defer(const DatabaseRecord& database) {
  if (affected_count_ <= context_.options.max_prompt_repair_count || is_changing(database)) {
    return false;
  }
  // The return of a server would not repair these faults, and each reduces the log's redundancy.
  if (needs_member_replacement(context_, database.log)) return false;
  auto server = servers_.find(database.log.leader_name);
  if (server == servers_.end() && !has_running_leader(context_, database.log)) return false;
  for (const ShardRecord& shard : database.shards) {
    if (server == servers_.end()) server = servers_.find(shard.replicas.front().node_name);
  }
  if (server == servers_.end()) return false;
  server->second.database_ids.push_back(database.id);
  update_gauge();
  return true;
}

bool DeferredRepairs::erase_database(DatabaseId database_id) {
  bool was_deferred = false;
  for (auto& [name, server] : servers_) was_deferred |= server.database_ids.erase(database_id);
  if (was_deferred) update_gauge();
  return was_deferred;
}

TimePoint DeferredRepairs::get_due_time() const {
  TimePoint time = kNoDeadline;
  for (const auto& [name, server] : servers_) {
    if (!server.database_ids.empty()) time = std::min(time, server.due_time);
  }
  return std::max(time, next_batch_time_);
}

std::vector<DatabaseId> DeferredRepairs::take_due_databases() {
  const TimePoint now = context_.runtime.get_time();
  std::vector<DatabaseId> ids;
  if (now < get_due_time()) return ids;
  for (auto& [name, server] : servers_) {
    while (now >= server.due_time && !server.database_ids.empty() &&
           ids.size() < CatalogWriter::kBatchWriteCount) {
      ids.push_back(server.database_ids.pop_front());
      erase_database(ids.back());
    }
  }
  next_batch_time_ = now + kRepairInterval * std::ssize(ids);
  update_gauge();
  return ids;
}

}  // namespace pagestore
