// For tests of workers that run without a controller: writes the records that worker_catalog.h
// reads.
#pragma once

#include <map>

#include "metadata/records.h"
#include "metadata/worker_context.h"

namespace pagestore {

// Makes node the current incarnation, which publish_manifest_pointer requires.
inline Task<Result<uint64_t>> store_node_identity(MetadataStore& store, NodeIdentity node) {
  const NodeRecord record{
      .name = node.name, .disk_uuid = node.disk_uuid, .incarnation = node.incarnation};
  co_return co_await store.commit({.writes = {{make_node_key(node.name), encode_record(record)}}});
}

// Sets the stored pointer of a shard unconditionally, as a split does for a child.
inline Task<Result<uint64_t>> store_pointer(MetadataStore& store, DatabaseId database_id,
                                            ShardId shard_id, ManifestPointer pointer) {
  co_return co_await store.commit({.writes = {{make_pointer_key(database_id, shard_id),
                                               encode_record(PointerRecord{shard_id, pointer})}}});
}

// Stores route and the addresses in it. Returns route with its new revision.
inline Task<Result<DatabaseRoute>> store_route(MetadataStore& store, DatabaseRoute route) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_records<ServerRecord>(store, kServerPrefix));
  std::map<std::string, ServerRecord> servers;
  for (const auto& server : stored) servers[server.record.node.name] = server.record;
  const auto add_worker = [&](const WorkerLocation& location) {
    NodeRecord& node = servers[location.node_name].node;
    node.name = location.node_name;
    node.worker_addresses.resize(
        std::max<size_t>(node.worker_addresses.size(), location.worker_index + 1));
    node.worker_addresses[location.worker_index] = location.address;
    return WorkerId{location.node_name, location.worker_index};
  };
  const auto add_members = [&](const std::vector<LogMember>& members) {
    std::vector<LogMemberRecord> records;
    records.reserve(members.size());
    for (const LogMember& member : members) {
      records.push_back({add_worker(member.location), member.disk_uuid, member.is_disk_lost});
    }
    return records;
  };
  DatabaseRecord database{
      .id = route.database_id,
      .name = route.name,
      .map = route.map,
      .log = {route.log.epoch, route.log.leader_name, route.log.leader_worker_index,
              route.log.leader_incarnation, add_members(route.log.members),
              add_members(route.log.leaving_members), route.log.is_created},
      .retention = {.lsn = route.retention_lsn, .target_lsn = route.retention_target_lsn}};
  database.validation = route.validation;
  for (const ShardPlacement& placement : route.shards) {
    database.shards.push_back({.shard_id = placement.shard_id});
    for (const WorkerLocation& replica : placement.replicas) {
      database.shards.back().replicas.push_back(add_worker(replica));
    }
  }
  Transaction transaction{.writes = {{make_database_key(database.id), encode_record(database)}}};
  for (const auto& [name, server] : servers) {
    transaction.writes.push_back({make_server_key(name), encode_record(server)});
  }
  CO_ASSIGN_OR_RETURN(route.revision, co_await store.commit(std::move(transaction)));
  co_return route;
}

}  // namespace pagestore
