#include "controller/placement/placement_repair.h"

#include <algorithm>
#include <ranges>

#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

// A server that has been up for less may still be recovering its logs.
constexpr Duration kSettledUptime = 3s;
// Until a shard server has reported a sample of the replicas that it opened at its start.
constexpr Duration kFirstActivityDelay = 2s;

const ServerRecord& get_server(const TermContext& context, const WorkerId& worker) {
  return context.catalog.find_server(worker.node_name)->record;
}

bool can_lead(const TermContext& context, const LogMemberRecord& member) {
  return !member.is_disk_lost && context.monitor.is_up(member.worker.node_name);
}

// A disk counts again when its server restarts with it, as after a start without the mount. Its
// replicas are then recovering, like those of any restarted server.
void mark_lost_disks(const TermContext& context, LogRecord& log) {
  for (auto* members : {&log.members, &log.leaving_members}) {
    for (LogMemberRecord& member : *members) {
      member.is_disk_lost = is_disk_lost(context.catalog, member);
    }
  }
}

// Returns false if no server is available.
bool replace_member(const TermContext& context, LogRecord& log, size_t member_index) {
  std::vector<WorkerId> other_workers;
  for (size_t index = 0; index < log.members.size(); ++index) {
    if (index != member_index) other_workers.push_back(log.members[index].worker);
  }
  std::optional<WorkerId> worker = context.placer.choose_log_worker(other_workers);
  // Even on a draining server, a new disk is better than a missing replica.
  if (const LogMemberRecord& member = log.members[member_index]; !worker && member.is_disk_lost) {
    const CatalogServer& server = *context.catalog.find_server(member.worker.node_name);
    if (!server.record.is_lost && context.monitor.is_up(member.worker.node_name))
      worker = Placer::choose_log_worker_on(server);
  }
  if (worker) move_member(context, log, member_index, *worker);
  return worker.has_value();
}

// Replaces at most one member; the resulting change of the record causes the next repair.
bool repair_members(const TermContext& context, LogRecord& log) {
  if (!log.is_created) return true;
  bool is_complete = true;
  for (size_t index = 0; index < log.members.size(); ++index) {
    const LogMemberRecord& member = log.members[index];
    const bool is_gone = member.is_disk_lost ||
                         context.monitor.get_health(member.worker.node_name) == ServerHealth::kLost;
    // A draining member still works, so it waits until no other change is under way.
    const bool can_drain = log.leaving_members.empty();
    if (is_gone || (can_drain && get_server(context, member.worker).is_draining)) {
      if (replace_member(context, log, index)) return true;
      is_complete = false;  // A later member's own server may have a new disk for it.
    }
  }
  return is_complete;
}

const LogMemberRecord* choose_leader(const TermContext& context, const LogRecord& log) {
  const auto get_rank = [&](const LogMemberRecord& member) {
    const CatalogServer& server = *context.catalog.find_server(member.worker.node_name);
    const bool is_joining = !log.leaving_members.empty() && &member == &log.members.back();
    return std::tuple(is_joining, server.record.is_draining,
                      context.monitor.get_uptime(member.worker.node_name) < kSettledUptime,
                      server.usage[member.worker.worker_index].leader_count);
  };
  const LogMemberRecord* best = nullptr;
  for (const LogMemberRecord& member : log.members) {
    if (can_lead(context, member) && (best == nullptr || get_rank(member) < get_rank(*best))) {
      best = &member;
    }
  }
  return best;
}

// Continues the order of rotate_log_leader, which may have appointed the draining leader because
// the member before it has failed.
const LogMemberRecord* choose_next_leader(const TermContext& context, const LogRecord& log,
                                          size_t leader_index) {
  for (size_t offset = 1; offset < log.members.size(); ++offset) {
    const LogMemberRecord& member = log.members[(leader_index + offset) % log.members.size()];
    if (can_lead(context, member) && !get_server(context, member.worker).is_draining)
      return &member;
  }
  return nullptr;
}

bool repair_leader(const TermContext& context, LogRecord& log, LeaderRotation rotation) {
  const auto leader = std::ranges::find_if(
      log.members, [&](const LogMemberRecord& member) { return log.is_leader(member.worker); });
  bool is_leading = false;
  if (leader != log.members.end()) {
    const ServerRecord& server = get_server(context, leader->worker);
    is_leading = !leader->is_disk_lost && server.node.incarnation == log.leader_incarnation &&
                 context.monitor.get_health(log.leader_name) <= ServerHealth::kUnknown;
    if (is_leading && !server.is_draining) return true;
  }
  if (is_leading && rotation == LeaderRotation::kRecent) return false;
  const LogMemberRecord* successor =
      is_leading && rotation == LeaderRotation::kEarlier
          ? choose_next_leader(context, log, leader - log.members.begin())
          : choose_leader(context, log);
  if (successor == nullptr) return false;
  if (is_leading && get_server(context, successor->worker).is_draining) return false;
  appoint_leader(context, log, *successor);
  return true;
}

ServerHealth get_replica_health(const TermContext& context, const LogRecord& log,
                                const WorkerId& replica) {
  // A server that returns with a new disk can have fewer workers.
  if (get_server(context, replica).is_lost || context.catalog.get_address(replica).empty()) {
    return ServerHealth::kLost;
  }
  if (context.monitor.is_partitioned(replica, log)) return ServerHealth::kFailed;
  return context.monitor.get_health(replica.node_name);
}

bool is_starting(const TermContext& context, DatabaseId database_id, ShardId shard_id,
                 const WorkerId& replica) {
  return std::ranges::any_of(context.monitor.get_activity(replica), [&](const auto& activity) {
    return activity.is_starting && activity.database_id == database_id &&
           activity.shard_id == shard_id;
  });
}

bool is_ingesting(const TermContext& context, DatabaseId database_id, ShardId shard_id,
                  const WorkerId& replica) {
  return std::ranges::any_of(context.monitor.get_activity(replica), [&](const auto& activity) {
    return activity.ingested_bytes_per_second > 0 && activity.database_id == database_id &&
           activity.shard_id == shard_id;
  });
}

bool fail_over_shard(const TermContext& context, const DatabaseRecord& database, ShardRecord& shard,
                     bool is_log_busy) {
  std::vector<WorkerId>& replicas = shard.replicas;
  const auto get_health = [&](const WorkerId& replica) {
    return get_replica_health(context, database.log, replica);
  };
  const auto has_failed = [&](const WorkerId& replica) {
    return get_health(replica) >= ServerHealth::kFailed;
  };
  // It still serves the LSNs that it has replayed, and its successor may be cut off too.
  const auto is_only_cut_off = [&](const WorkerId& replica) {
    return get_health(replica) == ServerHealth::kFailed && context.monitor.is_up(replica.node_name);
  };
  const auto awaits_successor = [&](const WorkerId& replica) {
    return replica.node_name == shard.leaving_node_name && is_only_cut_off(replica);
  };
  const auto survivor = std::ranges::find(replicas, ServerHealth::kUp, get_health);
  if (survivor != replicas.end()) {
    // A suspected primary often returns sooner than a new replica catches up.
    const bool is_ready = !is_starting(context, database.id, shard.shard_id, *survivor);
    if (is_only_cut_off(replicas.front()) &&
        !is_ingesting(context, database.id, shard.shard_id, *survivor))
      shard.leaving_node_name = replicas.front().node_name;
    if (!awaits_successor(replicas.front()) &&
        get_health(replicas.front()) >=
            (is_ready ? ServerHealth::kSuspected : ServerHealth::kFailed)) {
      std::rotate(replicas.begin(), survivor, survivor + 1);
    }
    std::erase_if(replicas, [&](const WorkerId& replica) {
      return has_failed(replica) && !awaits_successor(replica);
    });
  } else if (std::ranges::all_of(replicas, has_failed)) {
    const std::optional<WorkerId> worker =
        context.placer.choose_partition_worker(database, shard, {});
    if (!worker) return false;
    auto source = std::ranges::find_if(replicas, awaits_successor);
    if (source == replicas.end()) source = std::ranges::find_if(replicas, is_only_cut_off);
    std::vector<WorkerId> successors{*worker};
    if (source != replicas.end() && source->node_name != worker->node_name) {
      shard.leaving_node_name = source->node_name;
      successors.insert(successors.begin(), *source);
    }
    replicas = std::move(successors);
  } else if (is_log_busy && replicas.size() == 1 &&
             get_health(replicas.front()) == ServerHealth::kSuspected) {
    // As a migration, so that a server that was only slow answers until its successor is ready.
    const std::optional<WorkerId> worker =
        context.placer.choose_partition_worker(database, shard, replicas);
    if (!worker) return false;
    shard.leaving_node_name = replicas.front().node_name;
    replicas.insert(replicas.begin(), *worker);
  }
  // A secondary that is down can return before the primary.
  return replicas.size() == 1 || get_health(replicas.front()) == ServerHealth::kUp;
}

bool adjust_replica_count(const TermContext& context, const DatabaseRecord& database,
                          ShardRecord& shard) {
  if (shard.find_replica(shard.leaving_node_name) == nullptr) shard.leaving_node_name.clear();
  const size_t expected_count =
      1 + std::max<size_t>(shard.needs_warm_replica ? 1 : 0, shard.read_replica_count) +
      (shard.leaving_node_name.empty() ? 0 : 1);
  while (shard.replicas.size() > expected_count) {
    const bool is_last_leaving = shard.replicas.back().node_name == shard.leaving_node_name;
    shard.replicas.erase(shard.replicas.end() - (is_last_leaving ? 2 : 1));
  }
  while (shard.replicas.size() < expected_count) {
    const auto worker = context.placer.choose_partition_worker(database, shard, shard.replicas);
    if (!worker) return false;
    shard.replicas.push_back(*worker);
  }
  return true;
}

bool awaits_primaries(const TermContext& context, const LogRecord& log, const std::string& name) {
  const CatalogServer* server = context.catalog.find_server(name);
  return server != nullptr && !server->record.is_lost &&
         context.monitor.get_health(name) != ServerHealth::kLost &&
         (!context.placer.can_serve_log(name, log) ||
          context.monitor.get_uptime(name) < 2 * context.options.rebalance_delay);
}

}  // namespace

bool is_disk_lost(const Catalog& catalog, const LogMemberRecord& member) {
  const ServerRecord& server = catalog.find_server(member.worker.node_name)->record;
  return server.is_lost || server.node.disk_uuid != member.disk_uuid;
}

bool is_affected_by_health(const DatabaseRecord& database, const std::string& node_name,
                           ServerHealth health, bool is_log_busy) {
  if (health == ServerHealth::kLost || database.log.leader_name == node_name) return true;
  return std::ranges::any_of(database.shards, [&](const ShardRecord& shard) {
    return (health == ServerHealth::kFailed || is_log_busy || shard.replicas.size() > 1) &&
           shard.find_replica(node_name) != nullptr;
  });
}

void appoint_leader(const TermContext& context, LogRecord& log, const LogMemberRecord& member) {
  ++log.epoch;
  log.leader_name = member.worker.node_name;
  log.leader_worker_index = member.worker.worker_index;
  log.leader_incarnation = get_server(context, member.worker).node.incarnation;
}

void move_member(const TermContext& context, LogRecord& log, size_t member_index,
                 const WorkerId& worker) {
  LogMemberRecord successor{worker, get_server(context, worker).node.disk_uuid};
  const auto returning = std::ranges::find_if(log.leaving_members, [&](const auto& member) {
    return member.worker.node_name == worker.node_name && !member.is_disk_lost;
  });
  if (returning != log.leaving_members.end()) {
    successor = *returning;
    log.leaving_members.erase(returning);
  }
  log.leaving_members.push_back(log.members[member_index]);
  log.members.erase(log.members.begin() + static_cast<ptrdiff_t>(member_index));
  log.members.push_back(successor);
}

bool repair_log(const TermContext& context, DatabaseRecord& database, LeaderRotation rotation) {
  mark_lost_disks(context, database.log);
  const bool has_members = repair_members(context, database.log);
  return repair_leader(context, database.log, rotation) && has_members;
}

void rotate_log_leader(const TermContext& context, DatabaseRecord& database) {
  LogRecord& log = database.log;
  std::vector<LogMemberRecord> candidates;
  std::ranges::copy_if(log.members, std::back_inserter(candidates),
                       [&](const LogMemberRecord& member) { return can_lead(context, member); });
  if (2 * candidates.size() <= log.members.size()) return;
  const auto leader = std::ranges::find_if(
      candidates, [&](const LogMemberRecord& member) { return log.is_leader(member.worker); });
  const size_t next_index = (leader - candidates.begin() + 1) % candidates.size();
  appoint_leader(context, log, candidates[next_index]);
}

bool has_only_starting_successors(const TermContext& context, DatabaseId database_id,
                                  const ShardRecord& shard) {
  bool has_starting_successor = false;
  for (const WorkerId& replica : shard.replicas | std::views::drop(1)) {
    // A suspected server may be restarting, and a new process reports its replicas with a delay.
    if (context.monitor.get_health(replica.node_name) >= ServerHealth::kFailed) continue;
    if (context.monitor.get_uptime(replica.node_name) >= kFirstActivityDelay &&
        !is_starting(context, database_id, shard.shard_id, replica)) {
      return false;
    }
    has_starting_successor = true;
  }
  return has_starting_successor;
}

bool repair_shards(const TermContext& context, DatabaseRecord& database, bool is_log_busy) {
  bool is_complete = true;
  for (ShardRecord& shard : database.shards) {
    is_complete &= fail_over_shard(context, database, shard, is_log_busy);
    is_complete &= adjust_replica_count(context, database, shard);
  }
  for (ShardRecord& shard : database.shards) align_partition(context, database, shard);
  return is_complete;
}

void record_former_primary(const TermContext& context, const LogRecord& log, ShardRecord& shard,
                           const std::string& source_name) {
  // After two overlapping faults, each server gets its own shards back.
  if (!context.placer.can_serve_log(source_name, log) &&
      !awaits_primaries(context, log, *shard.former_primary_name)) {
    *shard.former_primary_name = source_name;
  }
}

void update_former_primaries(const TermContext& context, DatabaseRecord& database) {
  const DatabaseRecord& committed = *context.catalog.find_database(database.id);
  for (size_t index = 0; ShardRecord & shard : database.shards) {
    const ShardRecord& previous = committed.shards.at(index++);
    const std::string& source_name = previous.replicas.front().node_name;
    if (previous.leaving_node_name == source_name) continue;  // The migration has recorded it.
    if (shard.replicas.front().node_name != source_name || shard.leaving_node_name == source_name) {
      record_former_primary(context, database.log, shard, source_name);
    } else if (*shard.former_primary_name == source_name) {
      shard.former_primary_name->clear();
    }
  }
}

}  // namespace pagestore
