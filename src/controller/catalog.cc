#include "controller/catalog.h"

#include "base/quote.h"
#include "metadata/worker_catalog.h"

namespace pagestore {

WorkerUsage CatalogServer::get_total_usage() const {
  WorkerUsage total;
  for (const WorkerUsage& worker : usage) {
    total.replica_count += worker.replica_count;
    total.leader_count += worker.leader_count;
  }
  return total;
}

const DatabaseRecord* Catalog::find_database(DatabaseId database_id) const {
  const auto entry = live_databases_by_id_.find(database_id);
  return entry != live_databases_by_id_.end() ? entry->second : nullptr;
}

const DatabaseRecord* Catalog::find_database(const std::string& name) const {
  const auto entry = name_index_.find(name);
  return entry != name_index_.end() ? find_database(entry->second) : nullptr;
}

const DatabaseRecord* Catalog::find_database(const std::string& name,
                                             DatabaseId database_id) const {
  if (database_id == DatabaseId::kNone) return find_database(name);
  const DatabaseRecord* const database = find_database(database_id);
  const bool has_name =
      database != nullptr &&
      (database->name == name || std::ranges::count(*database->former_names, name) > 0);
  return has_name ? database : nullptr;
}

Status Catalog::check_name_is_free(const std::string& name) const {
  if (find_database(name) == nullptr) return {};
  return make_error(ErrorCode::kAlreadyExists, "database {} already exists", quote_text(name));
}

const CatalogServer* Catalog::find_server(const std::string& node_name) const {
  const auto entry = servers_by_name_.find(node_name);
  return entry != servers_by_name_.end() ? entry->second : nullptr;
}

Address Catalog::get_address(const WorkerId& worker) const {
  const CatalogServer* server = find_server(worker.node_name);
  if (server == nullptr) return {};
  const std::vector<Address>& addresses = server->record.node.worker_addresses;
  return worker.worker_index < addresses.size() ? addresses[worker.worker_index] : Address();
}

Result<DatabaseRoute> Catalog::get_route(DatabaseId database_id) const {
  if (find_database(database_id) == nullptr) return make_missing_database_error(database_id);
  return make_route(databases_.at(database_id),
                    [this](const std::string& node_name) { return find_server(node_name); });
}

std::vector<DatabaseId> Catalog::list_database_ids(const WorkerId& worker, DatabaseId after_id,
                                                   size_t max_count) const {
  std::vector<DatabaseId> ids;
  const CatalogServer* server = find_server(worker.node_name);
  if (server == nullptr) return ids;
  const size_t worker_count = server->record.node.worker_addresses.size();
  for (auto id = server->database_ids.upper_bound(after_id);
       id != server->database_ids.end() && ids.size() < max_count; ++id) {
    if (is_listed_for_worker(*find_database(*id), worker, worker_count)) ids.push_back(*id);
  }
  return ids;
}

const std::vector<const CatalogServer*>& Catalog::get_servers(NodeRole role) const {
  return role == NodeRole::kLogServer ? log_servers_ : shard_servers_;
}

std::optional<ServerRecord> Catalog::put_server(Stored<ServerRecord> server) {
  const NodeRecord& node = server.record.node;
  const auto [entry, is_new] = servers_.try_emplace(node.name);
  CatalogServer& current = entry->second;
  std::optional<ServerRecord> previous;
  if (is_new || current.record.node.role != node.role) {
    const bool is_log_server = node.role == NodeRole::kLogServer;
    if (!is_new) std::erase(is_log_server ? shard_servers_ : log_servers_, &current);
    (is_log_server ? log_servers_ : shard_servers_).push_back(&current);
  }
  if (is_new) {
    servers_by_name_[node.name] = &current;
  } else {
    previous = std::move(current.record);
  }
  current.usage.resize(std::max(current.usage.size(), node.worker_addresses.size()));
  current.record = std::move(server.record);
  current.revision = server.revision;
  return previous;
}

std::optional<DatabaseRecord> Catalog::put_database(Stored<DatabaseRecord> database) {
  const auto [entry, is_new] = databases_.try_emplace(database.record.id);
  std::optional<DatabaseRecord> previous;
  if (!is_new) {
    previous = std::move(entry->second.record);
    update_indexes(*previous, /*is_present=*/false);
  }
  entry->second = std::move(database);
  update_indexes(entry->second.record, /*is_present=*/true);
  return previous;
}

void Catalog::update_indexes(const DatabaseRecord& database, bool is_present) {
  if (database.is_deleted) return;
  if (is_present) {
    name_index_[database.name] = database.id;
    live_databases_by_id_[database.id] = &database;
  } else {
    name_index_.erase(database.name);
    live_databases_by_id_.erase(database.id);
  }
  for (const WorkerId& worker : database.list_workers()) {
    absl::btree_set<DatabaseId>& database_ids = servers_by_name_.at(worker.node_name)->database_ids;
    if (is_present) {
      database_ids.insert(database.id);
    } else {
      database_ids.erase(database.id);
    }
  }
}

void Catalog::add_usage(const DatabaseRecord& database, int sign) {
  if (database.is_deleted) return;
  const auto add_replica = [&](const WorkerId& worker, bool is_leader) {
    std::vector<WorkerUsage>& usage = servers_by_name_.at(worker.node_name)->usage;
    usage.resize(std::max<size_t>(usage.size(), worker.worker_index + 1));
    usage[worker.worker_index].replica_count += sign;
    if (is_leader) usage[worker.worker_index].leader_count += sign;
  };
  for (const LogMemberRecord& member : database.log.members) {
    add_replica(member.worker, database.log.is_leader(member.worker));
  }
  for (const LogMemberRecord& member : database.log.leaving_members) {
    add_replica(member.worker, /*is_leader=*/false);
  }
  for (const ShardRecord& shard : database.shards) {
    for (const WorkerId& replica : shard.list_workers()) {
      add_replica(replica, replica == shard.replicas.front());
    }
  }
}

Failure make_missing_database_error(DatabaseId database_id) {
  return make_error(ErrorCode::kNotFound, "database_id={} does not exist", database_id);
}

Failure make_missing_database_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "database {} does not exist", quote_text(name));
}

}  // namespace pagestore
