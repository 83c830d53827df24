#include "controller/status_reporter.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <cmath>
#include <locale>
#include <ranges>

#include "base/metrics.h"
#include "controller/resharding/split_coordinator.h"
#include "controller/server_registry.h"

namespace pagestore {
namespace {

constexpr size_t kMaxListedSplitCount = 20;  // Of running ones, and again of finished ones.

struct ServerGauges {
  explicit ServerGauges(NodeRole role) : role(role) {}

  [[nodiscard]] Gauge& create_gauge(const char* state) const {
    return get_gauge("controller_servers", "Servers by role and state",
                     {{"role", to_string(role)}, {"state", state}});
  }
  void set_counts(const std::array<double, 4>& counts) const {
    for (size_t index = 0; index < counts.size(); ++index) gauges[index]->Set(counts[index]);
  }

  NodeRole role;
  // In the order of get_state_index.
  std::array<Gauge*, 4> gauges{&create_gauge("lost"), &create_gauge("draining"),
                               &create_gauge("up"), &create_gauge("down")};
};

const std::array kServerGauges{ServerGauges(NodeRole::kLogServer),
                               ServerGauges(NodeRole::kShardServer)};
Gauge& database_gauge = get_gauge("controller_databases", "Databases in the catalog");
Gauge& shard_gauge = get_gauge("controller_shards", "Shards that have a placement");
Gauge& split_gauge = get_gauge("controller_running_splits", "Splits that have not finished");

size_t get_state_index(const CatalogServer& server, bool is_up) {
  if (server.record.is_lost) return 0;
  // A stopped server counts as down until its drain has finished.
  if (server.record.is_draining && (is_up || server.database_ids.empty())) return 1;
  return is_up ? 2 : 3;
}

// Omits the bytes of text that are not UTF-8.
std::wstring convert_to_lower_case(std::string_view text) {
  static const std::locale locale("C.UTF-8");
  std::wstring characters = boost::locale::conv::utf_to_utf<wchar_t>(text.begin(), text.end());
  std::use_facet<std::ctype<wchar_t>>(locale).tolower(characters.data(),
                                                      characters.data() + characters.size());
  return characters;
}

bool contains_text(std::string_view name, std::wstring_view lower_case_text) {
  return lower_case_text.empty() ||
         convert_to_lower_case(name).find(lower_case_text) != std::wstring::npos;
}

int64_t count_extra_partitions(const DatabaseRecord* database) {
  if (database == nullptr || database->is_deleted || database->map.logical_shards->empty())
    return 0;
  std::set<ShardId> logical_ids;
  for (const ShardRecord& partition : database->shards) {
    logical_ids.insert(database->map.get_shard(partition.shard_id).get_logical_id());
  }
  return std::ssize(database->shards) - std::ssize(logical_ids);
}

}  // namespace

StatusReporter::~StatusReporter() {
  for (const ServerGauges& gauges : kServerGauges) gauges.set_counts({});
  for (Gauge* gauge : {&database_gauge, &shard_gauge, &split_gauge}) gauge->Set(0);
}

void StatusReporter::on_database_change(const DatabaseRecord* previous,
                                        const DatabaseRecord& current) {
  extra_partition_count_ += count_extra_partitions(&current) - count_extra_partitions(previous);
  const uint64_t unix_time_ms = context_.runtime.get_unix_time_ms();
  if (current.split && !current.is_deleted) {
    if (*current.split->stage.is_division) return;
    const ShardMap map = current.map.get_logical_map();
    const ShardId parent_id = get_logical_parent_id(current);
    const ShardInfo* left = map.find_left_child(parent_id);
    const ShardId left_id = left != nullptr ? left->id : map.get_next_shard_id();
    running_splits_.emplace(
        current.id,
        SplitActivity{.parent_id = parent_id, .left_id = left_id, .unix_time_ms = unix_time_ms});
    return;
  }
  if (previous == nullptr || !previous->split) return;
  const auto entry = running_splits_.extract(current.id);
  if (entry.empty() || current.is_deleted) return;
  SplitActivity& split = finished_splits_.emplace_front(current.id, entry.mapped()).second;
  split.is_running = false;
  split.unix_time_ms = unix_time_ms;
  const ShardMap map = current.map.get_logical_map();
  const ShardInfo* left = map.find_shard(split.left_id);
  if (left != nullptr && left->state != ShardState::kAborted) split.cutover_lsn = left->start_lsn;
  if (finished_splits_.size() > kMaxListedSplitCount) finished_splits_.pop_back();
}

void StatusReporter::update_gauges() {
  capacity_.sample_servers();
  for (const ServerGauges& gauges : kServerGauges) {
    std::array<double, 4> counts{};
    for (const CatalogServer* server : context_.catalog.get_servers(gauges.role)) {
      if (!is_listed_server(*server, context_.monitor)) continue;
      ++counts.at(get_state_index(*server, context_.monitor.is_up(server->record.node.name)));
    }
    gauges.set_counts(counts);
  }
  database_gauge.Set(static_cast<double>(context_.catalog.get_name_index().size()));
  shard_gauge.Set(static_cast<double>(count_shards()));
  split_gauge.Set(static_cast<double>(running_splits_.size()));
}

std::vector<DatabaseSummary> StatusReporter::list_databases(
    const ListDatabasesRequest& request) const {
  std::vector<DatabaseSummary> summaries;
  for (const DatabaseId id : select_by_name(request)) {
    const DatabaseRecord& database = *context_.catalog.find_database(id);
    const auto active_count = std::ranges::count(database.map.get_logical_map().shards,
                                                 ShardState::kActive, &ShardInfo::state);
    summaries.push_back({database.id, database.name, static_cast<uint32_t>(active_count),
                         database.map.stripe_size_pages, database.retention.window_seconds,
                         database.validation->state});
  }
  return summaries;
}

ClusterActivity StatusReporter::get_cluster_activity() const {
  ClusterActivity cluster{context_.catalog.get_name_index().size(), count_shards()};
  for (const WorkerId& worker : list_shard_workers()) {
    if (worker.worker_index == 0) cluster.servers.push_back({worker.node_name});
    if (!context_.monitor.is_up(worker.node_name)) continue;
    ServerActivity& server = cluster.servers.back();
    const auto percent = std::lround(100 * context_.monitor.get_load(worker));
    server.load_percent = std::max(server.load_percent, static_cast<uint32_t>(percent));
    for (const ShardActivity& shard : context_.monitor.get_activity(worker)) {
      server.reads_per_second += shard.reads_per_second;
      server.ingested_bytes_per_second += shard.ingested_bytes_per_second;
    }
  }
  const auto add_split = [&](DatabaseId id, const SplitActivity& split) {
    if (const DatabaseRecord* database = context_.catalog.find_database(id))
      cluster.splits.emplace_back(split).database_name = database->name;
  };
  for (const auto& [id, split] : running_splits_) {
    if (cluster.splits.size() < kMaxListedSplitCount) add_split(id, split);
  }
  for (const auto& [id, split] : finished_splits_) add_split(id, split);
  *cluster.unavailable_database_count = select_unavailable(SIZE_MAX).size();
  *cluster.capacities = capacity_.list_roles();
  return cluster;
}

Result<std::vector<DatabaseActivity>> StatusReporter::list_database_activity(
    const ListDatabaseActivityRequest& request) const {
  const ShardActivities activities = collect_shard_activities();
  ListDatabasesRequest listing = request.listing;
  listing.max_count = std::min(listing.max_count, kMaxActivityDatabaseCount);
  std::vector<DatabaseId> ids{request.database_id};
  if (request.database_id == DatabaseId::kNone) {
    ids = request.sorts_by_load && request.parent_id == DatabaseId::kNone
              ? select_by_load(listing, activities)
              : select_by_name(listing, request.parent_id);
  }
  std::vector<DatabaseActivity> databases;
  for (const DatabaseId id : ids) {
    DatabaseActivity& database = databases.emplace_back();
    ASSIGN_OR_RETURN(database.route, context_.catalog.get_route(id));
    database.lacks_servers = lacks_servers(*context_.catalog.find_database(id));
    for (auto entry = activities.lower_bound({id, ShardId::kNone});
         entry != activities.end() && entry->first.first == id; ++entry) {
      database.shards.push_back(entry->second);
    }
  }
  return databases;
}

bool StatusReporter::lacks_servers(const DatabaseRecord& database) const {
  const auto is_up = [this](const WorkerId& worker) {
    return context_.monitor.is_up(worker.node_name);
  };
  const auto& members = database.log.members;
  return 2 * std::ranges::count_if(members, is_up, &LogMemberRecord::worker) <=
             std::ssize(members) ||
         std::ranges::any_of(database.shards, [&](const ShardRecord& shard) {
           return std::ranges::none_of(shard.replicas, is_up);
         });
}

uint64_t StatusReporter::count_shards() const {
  uint64_t count = 0;
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
    count += server->get_total_usage().leader_count;
  }
  return count - extra_partition_count_;
}

std::vector<WorkerId> StatusReporter::list_shard_workers() const {
  std::vector<WorkerId> workers;
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
    if (!is_listed_server(*server, context_.monitor)) continue;
    const NodeRecord& node = server->record.node;
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      workers.push_back({node.name, index});
    }
  }
  return workers;
}

StatusReporter::ShardActivities StatusReporter::collect_shard_activities() const {
  ShardActivities activities;
  for (const WorkerId& worker : list_shard_workers()) {
    for (const ShardActivity& replica : context_.monitor.get_activity(worker)) {
      const auto [entry, is_first] =
          activities.try_emplace({replica.database_id, replica.shard_id}, replica);
      if (is_first) continue;
      ShardActivity& shard = entry->second;
      shard.reads_per_second += replica.reads_per_second;
      shard.ingested_bytes_per_second =
          std::max(shard.ingested_bytes_per_second, replica.ingested_bytes_per_second);
    }
  }
  return activities;
}

std::vector<DatabaseId> StatusReporter::select_by_name(const ListDatabasesRequest& request,
                                                       DatabaseId parent_id) const {
  const size_t max_count = std::min(request.max_count, kMaxListedDatabaseCount);
  const Catalog::NameIndex& names = context_.catalog.get_name_index();
  const std::wstring search_text = convert_to_lower_case(request.search_text);
  std::vector<DatabaseId> ids;
  for (auto entry = names.upper_bound(request.after_name);
       entry != names.end() && ids.size() < max_count; ++entry) {
    if (parent_id != DatabaseId::kNone) {
      const auto& branch = *context_.catalog.find_database(entry->second)->branch;
      if (!branch || branch->ancestors.back().database_id != parent_id) continue;
    }
    if (contains_text(entry->first, search_text)) ids.push_back(entry->second);
  }
  return ids;
}

std::set<DatabaseId> StatusReporter::select_unavailable(size_t max_count) const {
  std::set<DatabaseId> unavailable_ids;
  for (const auto& [name, server] : context_.catalog.get_servers()) {
    if (context_.monitor.is_up(name)) continue;
    for (const DatabaseId id : server.database_ids) {
      if (unavailable_ids.size() == max_count) break;
      const DatabaseRecord* database = context_.catalog.find_database(id);
      if (database != nullptr && lacks_servers(*database)) unavailable_ids.insert(id);
    }
  }
  return unavailable_ids;
}

std::vector<DatabaseId> StatusReporter::select_by_load(const ListDatabasesRequest& request,
                                                       const ShardActivities& activities) const {
  std::vector<std::pair<double, DatabaseId>> loads;
  for (const auto& [key, shard] : activities) {
    if (loads.empty() || loads.back().second != key.first) loads.emplace_back(0, key.first);
    loads.back().first +=
        context_.options.compute_load(shard.reads_per_second, shard.ingested_bytes_per_second);
  }
  std::ranges::sort(loads, std::greater());
  const std::set<DatabaseId> unavailable_ids = select_unavailable(request.max_count);
  std::erase_if(loads, [&](const auto& load) { return unavailable_ids.contains(load.second); });
  for (const DatabaseId id : unavailable_ids | std::views::reverse)
    loads.emplace(loads.begin(), 0, id);
  const std::wstring search_text = convert_to_lower_case(request.search_text);
  std::vector<DatabaseId> ids;
  for (const auto& [load, id] : loads) {
    if (ids.size() == request.max_count) break;
    const DatabaseRecord* database = context_.catalog.find_database(id);
    if (database != nullptr && contains_text(database->name, search_text)) ids.push_back(id);
  }
  return ids;
}

}  // namespace pagestore
