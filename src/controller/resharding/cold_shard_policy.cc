#include "controller/resharding/cold_shard_policy.h"

#include "base/log.h"
#include "metadata/worker_catalog.h"
#include "storage/format/manifest.h"

namespace pagestore {
namespace {

constexpr Duration kPolicyInterval = 1s;
constexpr int kHysteresisFactor = 4;

std::vector<ShardId> list_partition_ids(const Catalog& catalog, const MergeShardsRequest& request) {
  const ShardMap& map = catalog.find_database(request.database_id)->map;
  std::vector<ShardId> ids;
  for (const ShardId shard_id : {request.shard_id, request.adjacent_id}) {
    for (const ShardInfo* partition : map.list_partitions(shard_id)) ids.push_back(partition->id);
  }
  return ids;
}

}  // namespace

ColdShardPolicy::ColdShardPolicy(const TermContext& context, const LoadTracker& loads,
                                 MergeCoordinator& merges)
    : context_(context), loads_(loads), merges_(merges) {
  tasks_.spawn(run_policy());
}

void ColdShardPolicy::on_database_change(const DatabaseRecord& current) {
  for (const StripeHash hash : current.load_cut_hashes) {
    cold_start_times_.try_emplace({current.id, hash}, context_.runtime.get_time());
  }
}

std::optional<MergeShardsRequest> ColdShardPolicy::make_request(const Cut& cut) const {
  const auto [database_id, hash] = cut;
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr || std::ranges::count(database->load_cut_hashes, hash) == 0) return {};
  MergeShardsRequest request{.name = database->name, .database_id = database_id};
  for (const ShardInfo& shard : database->map.shards) {
    if (shard.state != ShardState::kActive) continue;
    if (shard.range.last == hash - 1) request.shard_id = shard.get_logical_id();
    if (shard.range.first == hash) request.adjacent_id = shard.get_logical_id();
  }
  return request.shard_id != ShardId::kNone ? std::optional(request) : std::nullopt;
}

bool ColdShardPolicy::is_cold(const MergeShardsRequest& request) const {
  double load = 0;
  for (const ShardId id : list_partition_ids(context_.catalog, request)) {
    load += loads_.get_shard_load({request.database_id, id}).load.get_total();
  }
  return load * kHysteresisFactor < kHotShardLoad;
}

Task<> ColdShardPolicy::run_policy() {
  const ControllerOptions& options = context_.options;
  while (true) {
    co_await sleep_for(context_.runtime, kPolicyInterval);
    const TimePoint now = context_.runtime.get_time();
    for (auto entry = cold_start_times_.begin(); entry != cold_start_times_.end();) {
      const std::optional<MergeShardsRequest> request = make_request(entry->first);
      if (!request) {
        entry = cold_start_times_.erase(entry);
        continue;
      }
      TimePoint& start_time = (entry++)->second;
      if (!is_cold(*request)) {
        start_time = now;
      } else if (now - start_time >= options.cold_shard_delay &&
                 merging_ids_.size() < options.max_load_operation_count &&
                 merging_ids_.insert(request->database_id).second) {
        start_time = now;  // A merge that fails is repeated after the same delay.
        tasks_.spawn(run_merge(*request));
      }
    }
  }
}

Task<> ColdShardPolicy::run_merge(MergeShardsRequest request) {
  request.request_token = context_.runtime.get_random();
  Status status = co_await check_manifests(request);
  while (status) {
    const auto response = co_await merges_.merge_shards(request);
    if (response) break;
    if (response.error().code != ErrorCode::kTimeout) status = Failure(response.error());
  }
  if (!status) {
    log_info("automatic_merge_skipped", {{"database_id", request.database_id},
                                         {"shard_id", request.shard_id},
                                         {"error", status.error()}});
  }
  merging_ids_.erase(request.database_id);
}

// An idle shard reports no size.
Task<Status> ColdShardPolicy::check_manifests(const MergeShardsRequest& request) const {
  const std::vector shard_ids = list_partition_ids(context_.catalog, request);
  CO_ASSIGN_OR_RETURN(
      const std::vector<ShardPointer> pointers,
      co_await load_manifest_pointers(context_.metadata_store, request.database_id, shard_ids));
  std::set<std::string> file_names;
  uint64_t byte_count = 0;
  for (const ShardPointer& entry : pointers) {
    CO_ASSIGN_OR_RETURN(
        const storage::Manifest manifest,
        co_await storage::load_manifest(context_.runtime, context_.object_store, entry.pointer));
    if (!manifest.quarantine.is_empty()) {
      co_return make_error(ErrorCode::kConflict, "shard_id={} has quarantined keys",
                           entry.shard_id);
    }
    for (const storage::LayerInfo& layer : manifest.layers) {
      layer.visit_files([&](const storage::FileInfo& file) {
        if (file_names.insert(file.name).second) byte_count += file.byte_count;
      });
    }
  }
  if (byte_count <= context_.options.max_shard_bytes / kHysteresisFactor) co_return {};
  co_return make_error(ErrorCode::kConflict, "the layers of both shards have byte_count={}",
                       byte_count);
}

}  // namespace pagestore
