#include "metadata/records.h"

#include <algorithm>

namespace pagestore {
namespace {

static_assert(ClusterRecord::kFormat.version <= kFirstRollingVersion &&
                  TermRecord::kFormat.version <= kFirstRollingVersion,
              "transactions compare these encodings, so an activation must not change them");

// Version N of Record has only its first field_counts[N - 1] fields. The others get their defaults.
template <typename Record>
Result<Record> decode_extended_value(
    const Buffer& value, std::array<size_t, Record::kFormat.first_version - 1> field_counts) {
  for (uint32_t version = 1; version < Record::kFormat.first_version; ++version) {
    const auto stored = remove_envelope({Record::kFormat.magic, version}, value);
    if (!stored) continue;
    Bytes content(stored->bytes);
    boost::pfr::for_each_field(Record{}, [&](const auto& field, size_t field_index) {
      if (field_index >= field_counts[version - 1])
        append_encoded(content, field, Record::kFormat.first_version);
    });
    return decode_content<Record>({std::move(content), Record::kFormat.first_version});
  }
  return decode_versioned<Record>(Record::kFormat, value);
}

}  // namespace

std::string to_string(NodeRole role) {
  switch (role) {
    case NodeRole::kController:
      return "controller";
    case NodeRole::kLogServer:
      return "log-server";
    case NodeRole::kShardServer:
      return "shard-server";
  }
  return "unknown";
}

const WorkerId* ShardRecord::find_replica(const std::string& node_name) const {
  const auto replica = std::ranges::find(replicas, node_name, &WorkerId::node_name);
  return replica != replicas.end() ? &*replica : nullptr;
}

std::vector<WorkerId> ShardRecord::list_workers() const {
  std::vector<WorkerId> workers = replicas;
  for (const auto* others : {&*joining_workers, &*leaving_workers}) {
    for (const WorkerId& worker : *others) {
      if (find_replica(worker.node_name) != nullptr && std::ranges::count(workers, worker) == 0) {
        workers.push_back(worker);
      }
    }
  }
  return workers;
}

const ShardRecord* DatabaseRecord::find_shard(ShardId shard_id) const {
  const auto shard = std::ranges::find(shards, shard_id, &ShardRecord::shard_id);
  return shard != shards.end() ? &*shard : nullptr;
}

ShardRecord* DatabaseRecord::find_shard(ShardId shard_id) {
  return const_cast<ShardRecord*>(std::as_const(*this).find_shard(shard_id));
}

std::vector<WorkerId> DatabaseRecord::list_workers() const {
  std::vector<WorkerId> workers;
  for (const auto* members : {&log.members, &log.leaving_members}) {
    for (const LogMemberRecord& member : *members) workers.push_back(member.worker);
  }
  for (const ShardRecord& shard : shards) {
    std::ranges::move(shard.list_workers(), std::back_inserter(workers));
  }
  std::ranges::sort(workers);
  workers.erase(std::ranges::unique(workers).begin(), workers.end());
  return workers;
}

template <>
Result<TermRecord> decode_value(const Buffer& value) {
  return decode_extended_value<TermRecord>(value, {5});
}

template <>
Result<DatabaseRecord> decode_value(const Buffer& value) {
  ASSIGN_OR_RETURN(auto record, decode_extended_value<DatabaseRecord>(value, {10, 13, 15}));
  for (const TimedLsn& lease : std::exchange(record.retention.legacy_leases, {})) {
    record.leases.push_back({.lsn = lease.lsn, .expiry_unix_time_ms = lease.unix_time_ms});
  }
  for (const LeaseRecordV3& lease : std::exchange(record.version_3_leases, {})) {
    record.leases.push_back(
        {lease.lsn, lease.holder, lease.expiry_unix_time_ms, lease.renewal_deadline_ms});
  }
  return record;
}

std::string make_ended_term_key(uint64_t term) {
  return fmt::format("pagestore/ended-terms/{}", term);
}

std::string make_node_key(const std::string& node_name) { return kNodePrefix + node_name; }

std::string make_server_key(const std::string& node_name) { return kServerPrefix + node_name; }

std::string make_database_key(DatabaseId database_id) {
  return fmt::format("{}{}", kDatabasePrefix, database_id);
}

std::string make_pointer_prefix(DatabaseId database_id) {
  return fmt::format("{}{}/", kPointerPrefix, database_id);
}

std::string make_pointer_key(DatabaseId database_id, ShardId shard_id) {
  return fmt::format("{}{:08x}", make_pointer_prefix(database_id), static_cast<uint32_t>(shard_id));
}

DatabaseRoute make_route(const Stored<DatabaseRecord>& database, ServerLookup find_server) {
  const DatabaseRecord& record = database.record;
  DatabaseRoute route{.database_id = record.id,
                      .revision = database.revision,
                      .name = record.name,
                      .map = record.map,
                      .log = {record.log.epoch, record.log.leader_name,
                              record.log.leader_worker_index, record.log.leader_incarnation},
                      .retention_lsn = record.retention.lsn,
                      .retention_target_lsn = record.retention.target_lsn,
                      .record_revision = database.revision,
                      .validation = *record.validation,
                      .import_state = record.import_state};
  route.exceeds_size_limit = *record.exceeds_size_limit;
  route.max_log_bytes_per_second =
      route.exceeds_size_limit ? kMinLogBytesPerSecond : record.limits->max_log_bytes_per_second;
  if (const std::optional<BranchRecord>& branch = *record.branch;
      branch && branch->point.cursor.end_lsn != Lsn{}) {
    route.parent_id = branch->ancestors.back().database_id;
    route.branch_lsn = branch->point.cursor.end_lsn;
  } else if (*record.archive_end) {
    // The database continues a lost one, but inherits no layer: this LSN is below all WAL.
    route.branch_lsn = Lsn{1};
  }
  const auto locate_worker = [&](const WorkerId& worker) {
    WorkerLocation location{worker.node_name, worker.worker_index};
    if (const Stored<ServerRecord>* server = find_server(worker.node_name)) {
      route.revision = std::max(route.revision, server->revision);
      const std::vector<Address>& addresses = server->record.node.worker_addresses;
      if (worker.worker_index < addresses.size()) location.address = addresses[worker.worker_index];
    }
    return location;
  };
  const auto locate_members = [&](const std::vector<LogMemberRecord>& records) {
    std::vector<LogMember> members;
    members.reserve(records.size());
    for (const LogMemberRecord& member : records) {
      members.push_back({locate_worker(member.worker), member.disk_uuid, member.is_disk_lost});
    }
    return members;
  };
  route.log.members = locate_members(record.log.members);
  route.log.leaving_members = locate_members(record.log.leaving_members);
  route.log.is_created = record.log.is_created;
  for (const ShardRecord& shard : record.shards) {
    ShardPlacement& placement = route.shards.emplace_back();
    placement.shard_id = shard.shard_id;
    placement.hot_stripe_hash = shard.hot_stripe_hash;
    for (const WorkerId& replica : shard.list_workers()) {
      placement.replicas.push_back(locate_worker(replica));
    }
    if (placement.replicas.size() == 1) continue;
    for (const WorkerLocation& replica : placement.replicas) {
      const Stored<ServerRecord>* server = find_server(replica.node_name);
      placement.zones->push_back(server != nullptr ? server->record.node.zone : "");
    }
  }
  return route;
}

}  // namespace pagestore
