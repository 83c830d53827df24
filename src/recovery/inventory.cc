#include "recovery/inventory.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "metadata/lost_disks.h"
#include "runtime/retry.h"
#include "runtime/synchronization.h"

namespace pagestore::recovery {
namespace {

constexpr Duration kProgressInterval = 5s;

ServerTable merge_servers(const std::vector<ServerRecord>& known_servers,
                          const std::vector<Stored<NodeRecord>>& nodes) {
  ServerTable servers;
  for (const ServerRecord& server : known_servers) servers[server.node.name] = server;
  for (const auto& [node, revision] : nodes) {
    if (node.role == NodeRole::kController) continue;
    ServerRecord& server = servers[node.name];
    const bool was_removed = server.is_lost && server.is_draining;
    server.is_lost &= node.role == NodeRole::kLogServer && node.disk_uuid == server.node.disk_uuid;
    if (was_removed) server.is_draining = server.is_lost;
    server.node = node;
  }
  return servers;
}

// intact_parts has the first part of each worker whose journal is intact.
void add_empty_voters(const std::map<WorkerId, const InventoryRecord*>& intact_parts,
                      ClusterInventory& inventory) {
  for (auto& [database_id, sources] : inventory.databases) {
    for (const LogMemberRecord& voter : list_voters_without_copy(sources.copies)) {
      const auto part = intact_parts.find(voter.worker);
      if (part != intact_parts.end() && part->second->disk_uuid == voter.disk_uuid &&
          !std::ranges::binary_search(*part->second->empty_incomplete_ids, database_id)) {
        sources.empty_voters.push_back(voter);
      }
    }
  }
}

// Returns the names of the log servers that have reported completely.
std::set<std::string> add_reports(std::vector<Stored<InventoryRecord>> parts,
                                  ClusterInventory& inventory) {
  std::map<WorkerId, uint32_t> part_counts;
  std::map<std::string, size_t> worker_counts;
  std::map<WorkerId, const InventoryRecord*> intact_parts;
  std::set<std::string> names;
  for (auto& [part, revision] : parts) {
    const auto server = inventory.servers.find(part.worker.node_name);
    if (server == inventory.servers.end()) continue;  // It registered after the listing.
    const NodeRecord& node = server->second.node;
    if (server->second.is_lost || node.disk_uuid != part.disk_uuid) continue;
    if (*part.is_journal_intact) intact_parts.emplace(part.worker, &part);
    for (StoredLog& log : part.logs) {
      std::vector<LogCopy>& copies = inventory.databases[log.database_id].copies;
      copies.push_back({{part.worker, part.disk_uuid}, std::move(log)});
    }
    if (++part_counts[part.worker] == part.part_count &&
        ++worker_counts[node.name] == node.worker_addresses.size()) {
      names.insert(node.name);
    }
  }
  add_empty_voters(intact_parts, inventory);
  return names;
}

// An outdated copy can name a server that has been removed, so only the longest copy counts.
std::set<std::string> list_required_names(const ClusterInventory& inventory) {
  std::set<std::string> names;
  for (const auto& [database_id, sources] : inventory.databases) {
    const auto longest = std::ranges::max_element(sources.copies, {}, &LogCopy::get_end);
    for (const LogMember& voter : longest->log.voters) names.insert(voter.location.node_name);
  }
  for (const auto& [name, server] : inventory.servers) {
    if (server.node.role == NodeRole::kLogServer) names.insert(name);
    if (server.is_lost) names.erase(name);
  }
  return names;
}

// Returns those of names that are neither servers nor voters of a reported copy.
std::set<std::string> list_unknown_names(const ClusterInventory& inventory,
                                         const std::vector<std::string>& names) {
  std::set<std::string> unknown_names(names.begin(), names.end());
  for (const auto& [name, server] : inventory.servers) unknown_names.erase(name);
  for (const auto& [database_id, sources] : inventory.databases) {
    for (const LogCopy& copy : sources.copies) {
      for (const LogMember& voter : copy.log.voters) unknown_names.erase(voter.location.node_name);
    }
  }
  return unknown_names;
}

// Returns kUnavailable while a report is missing.
Task<Result<ClusterInventory>> load_inventory(MetadataStore& store,
                                              const std::vector<ServerRecord>& known_servers,
                                              const std::vector<std::string>& lost_names,
                                              uint64_t min_report_revision) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await load_records<NodeRecord>(store, kNodePrefix));
  CO_ASSIGN_OR_RETURN(auto parts, co_await load_records<InventoryRecord>(store, kInventoryPrefix));
  std::erase_if(parts, [&](const auto& part) { return part.revision < min_report_revision; });
  ClusterInventory inventory{merge_servers(known_servers, nodes)};
  CO_ASSIGN_OR_RETURN(const Snapshot lost_disks, co_await store.list(kLostDiskPrefix));
  // A name's earlier records are former disks that logs still list.
  for (const ServerRecord& known : known_servers) {
    const NodeRecord& node = known.node;
    if (node.role == NodeRole::kLogServer && !known.is_lost &&
        std::ranges::count(lost_names, node.name) == 0 &&
        std::ranges::count(lost_disks.entries, kLostDiskPrefix + node.disk_uuid, &KeyValue::key) ==
            0 &&
        inventory.servers.at(node.name).node.disk_uuid != node.disk_uuid) {
      inventory.absent_disks.push_back({{node.name, 0}, node.disk_uuid});
    }
  }
  for (const auto& [node, revision] : nodes) {
    if (node.role == NodeRole::kLogServer || std::ranges::count(lost_names, node.name) == 0)
      continue;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--lost names {}, which has been started as a {}", node.name, node.role);
  }
  if (!lost_names.empty()) {
    // A server that has registered may still be unable to read its journals.
    ClusterInventory trial = inventory;
    for (const std::string& name : add_reports(parts, trial)) {
      if (std::ranges::count(lost_names, name) == 0) continue;
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--lost names {}, which has been started and has reported its logs",
                           name);
    }
  }
  for (auto& [name, server] : inventory.servers) {
    server.is_lost |= std::ranges::count(lost_names, name) != 0;
  }
  const std::set<std::string> reported_names = add_reports(std::move(parts), inventory);
  std::set<std::string> missing_names = list_required_names(inventory);
  std::erase_if(missing_names, [&](const std::string& name) {
    return reported_names.contains(name) || std::ranges::count(lost_names, name) != 0;
  });
  if (const auto names = list_unknown_names(inventory, lost_names); !names.empty()) {
    if (missing_names.empty()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--lost names {}, which is no known log or shard server; correct or "
                           "omit that name",
                           fmt::join(names, ", "));
    }
    // A missing report can still name it as a voter.
    co_return make_error(ErrorCode::kUnavailable,
                         "--lost names {}, which is no known log or shard server; waiting for the "
                         "log servers {}",
                         fmt::join(names, ", "), fmt::join(missing_names, ", "));
  }
  if (missing_names.empty()) co_return inventory;
  co_return make_error(ErrorCode::kUnavailable, "waiting for the log servers {}",
                       fmt::join(missing_names, ", "));
}

}  // namespace

Task<Result<ClusterInventory>> collect_inventory(Runtime& runtime, MetadataStore& store,
                                                 std::vector<ServerRecord> known_servers,
                                                 RecoveryOptions options,
                                                 uint64_t min_report_revision) {
  const TimePoint deadline = runtime.get_time() + options.timeout;
  TimePoint progress_time = runtime.get_time() + 1s;
  auto inventory = co_await retry(
      runtime, {50ms, 1s, deadline},
      [&] {
        return load_inventory(store, known_servers, options.lost_node_names, min_report_revision);
      },
      [&](const Error& error) {
        if (runtime.get_time() < progress_time) return;
        log_info("recovery_progress", {{"state", error.message}});
        progress_time = runtime.get_time() + kProgressInterval;
      });
  if (inventory || !is_transient(inventory.error().code)) co_return inventory;
  co_return make_error(ErrorCode::kTimeout,
                       "{} for {} s; start them, or name those whose disks are gone with "
                       "--lost, and run the command again",
                       inventory.error().message, options.timeout / 1s);
}

}  // namespace pagestore::recovery
