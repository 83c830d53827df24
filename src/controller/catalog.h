// The active controller's copy of the routing state, and the only path by which it changes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "metadata/records.h"

namespace pagestore {

struct WorkerUsage {
  int64_t replica_count = 0;  // Of logs or shards.
  int64_t leader_count = 0;   // Log leaders or shard primaries.
};

struct CatalogServer : Stored<ServerRecord> {
  // By worker index. Includes the transaction in flight, so that one batch spreads its placements.
  std::vector<WorkerUsage> usage;
  absl::btree_set<DatabaseId> database_ids;  // Those with a replica on this server.

  [[nodiscard]] WorkerUsage get_total_usage() const;
};

class CatalogObserver {
 public:
  virtual ~CatalogObserver() = default;

  // previous is nullptr for a new or newly loaded record. The catalog already holds current.
  virtual void on_database_change(const DatabaseRecord* previous,
                                  const DatabaseRecord& current) = 0;
  virtual void on_server_change(const ServerRecord* previous, const ServerRecord& current) = 0;
};

// Holds committed records only. Pointers are valid until the caller next suspends.
class Catalog {
 public:
  using Databases = std::map<DatabaseId, Stored<DatabaseRecord>>;
  using Servers = std::map<std::string, CatalogServer>;
  using NameIndex = absl::btree_map<std::string, DatabaseId>;

  // These two return nullptr for a deleted database.
  [[nodiscard]] const DatabaseRecord* find_database(DatabaseId database_id) const;
  [[nodiscard]] const DatabaseRecord* find_database(const std::string& name) const;
  // With an ID, returns only that database, and also accepts one of its former names.
  [[nodiscard]] const DatabaseRecord* find_database(const std::string& name,
                                                    DatabaseId database_id) const;
  // Returns kAlreadyExists if a database has the name.
  Status check_name_is_free(const std::string& name) const;
  [[nodiscard]] const CatalogServer* find_server(const std::string& node_name) const;
  // Returns an empty address if the worker does not exist.
  [[nodiscard]] Address get_address(const WorkerId& worker) const;
  // Returns kNotFound for a deleted database.
  // Returns the lowest IDs above after_id of the databases that name worker.
  [[nodiscard]] std::vector<DatabaseId> list_database_ids(const WorkerId& worker,
                                                          DatabaseId after_id,
                                                          size_t max_count) const;
  Result<DatabaseRoute> get_route(DatabaseId database_id) const;

  // Includes the records of deleted databases.
  [[nodiscard]] const Databases& get_databases() const { return databases_; }
  [[nodiscard]] const NameIndex& get_name_index() const { return name_index_; }
  [[nodiscard]] const Servers& get_servers() const { return servers_; }
  [[nodiscard]] const std::vector<const CatalogServer*>& get_servers(NodeRole role) const;

  // The following are for CatalogWriter. The put functions return the previous record.
  std::optional<ServerRecord> put_server(Stored<ServerRecord> server);
  std::optional<DatabaseRecord> put_database(Stored<DatabaseRecord> database);
  void erase_deleted_database(DatabaseId database_id) { databases_.erase(database_id); }
  // Adds the replicas of database to the usage counts, or subtracts them if sign is -1.
  void add_usage(const DatabaseRecord& database, int sign);

 private:
  void update_indexes(const DatabaseRecord& database, bool is_present);

  Databases databases_;
  NameIndex name_index_;
  Servers servers_;
  // Lookups in the ordered maps would take most of the time of a ping and of a failover.
  absl::flat_hash_map<DatabaseId, const DatabaseRecord*> live_databases_by_id_;
  absl::flat_hash_map<std::string, CatalogServer*> servers_by_name_;
  std::vector<const CatalogServer*> log_servers_;
  std::vector<const CatalogServer*> shard_servers_;
};

[[nodiscard]] Failure make_missing_database_error(DatabaseId database_id);
[[nodiscard]] Failure make_missing_database_error(const std::string& name);

}  // namespace pagestore
