#include "recovery/database_plan.h"

#include <algorithm>

namespace pagestore::recovery {
namespace {

// No history expires until the operator sets the window.
constexpr uint64_t kUnknownRetentionSeconds = 100ULL * 365 * 24 * 3600;

bool is_disk_present(const ServerTable& servers, const LogMemberRecord& member) {
  const auto server = servers.find(member.worker.node_name);
  return server != servers.end() && !server->second.is_lost &&
         server->second.node.disk_uuid == member.disk_uuid;
}

bool has_same_disk(const LogMemberRecord& left, const LogMemberRecord& right) {
  return left.worker.node_name == right.worker.node_name && left.disk_uuid == right.disk_uuid;
}

std::vector<LogMemberRecord> list_voters(const StoredLog& log) {
  std::vector<LogMemberRecord> voters;
  voters.reserve(log.voters.size());
  for (const LogMember& voter : log.voters) {
    voters.push_back({{voter.location.node_name, voter.location.worker_index}, voter.disk_uuid});
  }
  return voters;
}

// Returns true if a voter has never received an entry. Only one can have missed a commit, so two
// empty voters have deleted the log. One that the backup lacks has left the log.
bool has_lagging_voter(const DatabaseSources& sources) {
  if (sources.empty_voters.size() != 1) return false;
  if (!sources.backup) return true;
  const LogRecord log = sources.backup->decode_database().value_or(DatabaseRecord{}).log;
  const auto is_empty_voter = std::bind_front(has_same_disk, sources.empty_voters.front());
  return std::ranges::any_of(log.members, is_empty_voter) ||
         std::ranges::any_of(log.leaving_members, is_empty_voter);
}

// The election decides which entries survive; the placement only has to list every voter of the
// longest log, and every holder, so that none drops its replica before that. A log with too few
// members gets another server, or else a lost disk that the controller replaces.
LogRecord place_log(std::vector<LogMemberRecord> candidates, const std::vector<LogCopy>& copies,
                    const ServerTable& servers) {
  for (const LogCopy& copy : copies) {
    const auto is_holder = std::bind_front(has_same_disk, copy.holder);
    if (std::ranges::none_of(candidates, is_holder)) candidates.push_back(copy.holder);
  }
  for (LogMemberRecord& member : candidates)
    member.is_disk_lost = !is_disk_present(servers, member);
  LogRecord log{.is_created = true};
  const auto try_add_member = [&](const LogMemberRecord& member) {
    if (log.members.size() == kLogMemberCount ||
        std::ranges::any_of(log.members, [&](const LogMemberRecord& other) {
          return other.worker.node_name == member.worker.node_name;
        })) {
      return false;
    }
    log.members.push_back(member);
    return true;
  };
  for (const bool is_lost : {false, true}) {
    for (const LogMemberRecord& member : candidates) {
      if (member.is_disk_lost != is_lost || try_add_member(member)) continue;
      log.leaving_members.push_back(member);
    }
  }
  for (const bool is_lost : {false, true}) {
    for (const auto& [name, server] : servers) {
      if (server.node.role != NodeRole::kLogServer || server.is_lost != is_lost) continue;
      try_add_member({{name, 0}, server.node.disk_uuid, is_lost});
    }
  }
  return log;
}

// copies has the longest first. If there are too few, they can be those of former members.
std::vector<LogMemberRecord> list_possible_voters(const LogRecord& saved,
                                                  const std::vector<LogCopy>& copies) {
  std::vector<LogMemberRecord> voters;
  if (!copies.empty()) voters = list_voters(copies.front().log);
  if (has_enough_copies(copies)) return voters;
  for (const auto* members : {&saved.members, &saved.leaving_members}) {
    for (const LogMemberRecord& member : *members) {
      if (std::ranges::none_of(voters, std::bind_front(has_same_disk, member))) {
        voters.push_back(member);
      }
    }
  }
  return voters;
}

// A route's map has to be committed. A map change is proposed only after the previous one is
// committed, so only the last is in doubt. A staging is repeated unchanged if it was lost, and the
// controller asks the log for a decision.
ShardMap choose_map(const ShardMap& backup_map, const std::vector<LogCopy>& copies) {
  if (copies.empty() || copies.front().log.map.version <= backup_map.version) return backup_map;
  ShardMap map = copies.front().log.map;
  const bool is_committed = std::ranges::any_of(
      copies, [&](const LogCopy& copy) { return copy.log.committed_map_version >= map.version; });
  if (!is_committed) reopen_last_decision(map);
  return map;
}

// After `node remove`, a server of another role can have taken the name.
bool can_host_shard(const ServerTable& servers, const WorkerId& worker) {
  const auto server = servers.find(worker.node_name);
  return server == servers.end() || server->second.node.role == NodeRole::kShardServer;
}

// A shard that the backup does not know starts on the worker of its parent.
void place_shards(DatabaseRecord& record, const DatabaseRecord& backup, const ServerTable& servers,
                  const WorkerId& default_worker) {
  record.shards.clear();
  for (const ShardInfo& info : record.map.shards) {
    const ShardRecord* origin = backup.find_shard(info.id);
    const bool is_retired = origin == nullptr && info.id < backup.map.get_next_shard_id();
    if (is_retired || info.state == ShardState::kAborted) continue;
    if (origin == nullptr) origin = record.find_shard(info.parent_id);
    const bool keeps_worker =
        origin != nullptr && can_host_shard(servers, origin->replicas.front());
    record.shards.push_back({info.id, {keeps_worker ? origin->replicas.front() : default_worker}});
  }
  record.split.reset();
  record.merge.reset();
  const ShardMap logical = record.map.get_logical_map();
  const bool is_within_shard = logical.shards.back().state != ShardState::kStaged;
  const uint64_t split_token = backup.split ? backup.split->request_token : 0;
  if (record.map.shards.back().state != ShardState::kStaged) {
    if (is_within_shard) return;
    const ShardInfo& left = *(logical.shards.end() - 2);
    record.split = {.request_token = split_token};
    *record.split->boundary_split = {left.id, left.parent_id, left.range.last + 1};
    return;
  }
  if (const ShardInfo& last = record.map.shards.back(); record.map.is_merged(last)) {
    // If the log has committed the merge, check_backup_is_current checks the merged shard's
    // pointer.
    record.merge = {.request_token = backup.merge ? backup.merge->request_token : 0,
                    .stage = {last.id, last.parent_id, record.map.find_right_parent(last)->id,
                              last.initial_address, is_within_shard},
                    .is_cancelled = true};
    return;
  }
  const ShardInfo& left = *(record.map.shards.end() - 2);
  const ShardInfo& right = record.map.shards.back();
  record.split = {.request_token = split_token,
                  .stage = {left.id, left.parent_id, right.range.first, left.initial_address,
                            right.initial_address, is_within_shard},
                  .left_worker = record.find_shard(left.id)->replicas.front(),
                  .right_worker = record.find_shard(right.id)->replicas.front()};
}

std::vector<PointerRecord> make_pointers(const DatabaseRecord& record, const DatabaseBackup& backup,
                                         uint64_t generation_base) {
  std::vector<PointerRecord> pointers;
  for (const ShardRecord& shard : record.shards) {
    const DatabaseBackup::Shard* origin = backup.find_origin(record.map, shard.shard_id);
    const ManifestPointer saved = origin != nullptr ? origin->pointer : ManifestPointer{};
    pointers.push_back({shard.shard_id, make_recovered_pointer(saved, generation_base)});
  }
  return pointers;
}

// Returns nothing if the log is not needed.
Result<std::optional<DatabaseRecord>> make_record_without_backup(DatabaseId database_id,
                                                                 const DatabaseSources& sources) {
  if (sources.copies.empty() && !sources.archived_map) {
    return make_error(ErrorCode::kCorruption, "it has no readable backup, and no copy of its log");
  }
  const uint64_t first_index = sources.copies.empty() ? 1 : sources.copies.front().log.first_index;
  // A deletion keeps its backup until at most one copy is left.
  if (!sources.has_objects && !has_enough_copies(sources.copies)) return std::nullopt;
  if (first_index == kInheritedLogIndex + 1) {
    return make_error(
        ErrorCode::kCorruption,
        "it has no readable backup, and can be a branch whose creation was not acknowledged");
  }
  if (first_index > 1) {
    return make_error(ErrorCode::kCorruption,
                      "it has no readable backup, and its log is released up to first_index={}",
                      first_index);
  }
  DatabaseRecord record{.id = database_id,
                        .retention = {.window_seconds = kUnknownRetentionSeconds}};
  if (sources.record_copy && *sources.record_copy) {
    record.name = (*sources.record_copy)->name;
    record.starts_with_import = (*sources.record_copy)->starts_with_import;
    record.import_state = (*sources.record_copy)->import_state;
  }
  return record;
}

// Restores the leases and the retention window that only a lost backup had.
Status apply_record_copy(const Result<std::optional<DatabaseRecord>>& copy,
                         DatabaseRecord& record) {
  if (!copy) {
    return make_error(ErrorCode::kCorruption,
                      "it has leases or a retention that are newer than its backup, in the damaged "
                      "{}; restore that object, or remove it to give them up",
                      copy.error().message);
  }
  if (!*copy) return {};
  record.leases = (*copy)->leases;
  record.retention.window_seconds = (*copy)->retention.window_seconds;
  return {};
}

WorkerId choose_default_shard_worker(const ServerTable& servers) {
  for (const auto& [name, server] : servers) {
    if (server.node.role == NodeRole::kShardServer) return {name, 0};
  }
  return {"unknown-shard-server", 0};
}

void add_unknown_servers(const DatabaseRecord& record, ServerTable& servers) {
  for (const auto* members : {&record.log.members, &record.log.leaving_members}) {
    for (const LogMemberRecord& member : *members) {
      add_server_if_unknown(servers, member, NodeRole::kLogServer);
    }
  }
  for (const ShardRecord& shard : record.shards) {
    add_server_if_unknown(servers, {shard.replicas.front()}, NodeRole::kShardServer);
  }
}

}  // namespace

void add_server_if_unknown(ServerTable& servers, const LogMemberRecord& member, NodeRole role) {
  const WorkerId& worker = member.worker;
  const auto [entry, is_new] = servers.try_emplace(worker.node_name);
  if (!is_new) return;
  entry->second = {.node = {.name = worker.node_name,
                            .role = role,
                            .disk_uuid = member.disk_uuid,
                            .worker_addresses = std::vector<Address>(worker.worker_index + 1)},
                   .is_lost = true};
}

ManifestPointer make_recovered_pointer(ManifestPointer pointer, uint64_t generation_base) {
  pointer.writer_term = generation_base;
  pointer.first_pending_sequence = 0;
  pointer.revision = 0;
  return pointer;
}

std::vector<LogMemberRecord> list_voters_without_copy(const std::vector<LogCopy>& copies,
                                                      bool accepts_incomplete) {
  auto voters = list_voters(std::ranges::max_element(copies, {}, &LogCopy::get_end)->log);
  std::erase_if(voters, [&](const LogMemberRecord& voter) {
    return std::ranges::any_of(copies, [&](const LogCopy& copy) {
      return has_same_disk(copy.holder, voter) && (accepts_incomplete || !*copy.log.is_incomplete);
    });
  });
  return voters;
}

bool has_absent_voter(const std::vector<LogCopy>& copies, const ServerTable& servers) {
  return !std::ranges::all_of(list_voters_without_copy(copies), [&](const LogMemberRecord& voter) {
    return is_disk_present(servers, voter);
  });
}

bool has_enough_copies(const std::vector<LogCopy>& copies) {
  return !copies.empty() && list_voters_without_copy(copies).size() <= 1;
}

size_t count_lost_voters(const DatabaseSources& sources) {
  return list_voters_without_copy(sources.copies, /*accepts_incomplete=*/false).size() -
         (has_lagging_voter(sources) ? 1 : 0);
}

bool can_elect_leader(const DatabaseSources& sources) {
  const std::vector<LogCopy>& copies = sources.copies;
  if (copies.empty()) return false;
  const size_t lost_count = count_lost_voters(sources);
  // During a replacement, a log has only two voters.
  const size_t voter_count =
      std::ranges::max_element(copies, {}, &LogCopy::get_end)->log.voters.size();
  return lost_count <= 1 && 2 * lost_count < voter_count;
}

bool has_known_members(const std::vector<LogCopy>& copies,
                       const std::vector<LogMemberRecord>& absent_disks) {
  // The disks of one server hold at most one voter of a log, so they cannot hide all of them.
  const auto is_on_first_server = [&](const LogMemberRecord& disk) {
    return disk.worker.node_name == absent_disks.front().worker.node_name;
  };
  if (std::ranges::all_of(absent_disks, is_on_first_server)) return true;
  if (copies.empty()) return false;
  // A single copy can be that of a former member.
  const auto is_voter = [voters = list_voters_without_copy(copies)](const LogMemberRecord& disk) {
    return std::ranges::any_of(voters, std::bind_front(has_same_disk, disk));
  };
  return has_enough_copies(copies) || std::ranges::all_of(absent_disks, is_voter);
}

Result<std::optional<DatabasePlan>> plan_database(DatabaseId database_id, DatabaseSources sources,
                                                  uint64_t generation_base, ServerTable& servers) {
  std::vector<LogCopy>& copies = sources.copies;
  std::ranges::sort(copies, std::greater(), &LogCopy::get_end);
  ASSIGN_OR_RETURN(const std::optional<DatabaseRecord> origin,
                   sources.backup
                       ? Result<std::optional<DatabaseRecord>>(sources.backup->decode_database())
                       : make_record_without_backup(database_id, sources));
  if (!origin) return std::nullopt;
  DatabasePlan plan{*origin};
  DatabaseRecord& record = plan.record;
  record.map = choose_map(sources.archived_map.value_or(origin->map), copies);
  record.log = place_log(list_possible_voters(origin->log, copies), copies, servers);
  record.log.epoch = generation_base;
  place_shards(record, *origin, servers, choose_default_shard_worker(servers));
  add_unknown_servers(record, servers);
  if (record.is_deleted) return plan;
  RETURN_IF_ERROR(apply_record_copy(sources.record_copy, record));
  plan.pointers = make_pointers(record, sources.backup.value_or(DatabaseBackup{}), generation_base);
  if (!can_elect_leader(sources)) {
    plan.warning = "too few copies of its log remain to elect a leader";
  } else if (!sources.backup && !*sources.record_copy) {
    plan.warning =
        "it has no readable backup, and keeps all history until `database set-retention`";
  }
  return plan;
}

}  // namespace pagestore::recovery
