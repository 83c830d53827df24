#include "controller/resharding/partitions.h"

#include <numeric>

#include "controller/placement/shard_migrator.h"

namespace pagestore {
namespace {

// Of the shard's load. A cut between two partitions changes no store, so it may be less even.
constexpr double kMaxBoundaryDeviation = 0.17;
// Makes the hash range decide in an idle shard.
constexpr double kLoadPerHash = 1e-15;

}  // namespace

bool is_movable(const DatabaseRecord& database, const ShardRecord& partition) {
  return !database.split && !database.merge && partition.leaving_node_name.empty() &&
         !partition.is_changing_workers() && !partition.hot_stripe_hash &&
         database.map.get_shard(partition.shard_id).state == ShardState::kActive;
}

Load measure_partition_load(const TermContext& context, DatabaseId database_id,
                            const ShardRecord& partition) {
  Load load;
  for (const WorkerId& worker : partition.list_workers()) {
    for (const ShardActivity& activity : context.monitor.get_activity(worker)) {
      if (activity.database_id != database_id || activity.shard_id != partition.shard_id) continue;
      load.reads += context.options.compute_load(activity.reads_per_second, 0);
      if (worker != partition.replicas.front()) continue;
      load.ingest = context.options.compute_load(0, activity.ingested_bytes_per_second);
    }
  }
  return load;
}

ShardCut find_shard_cut(const TermContext& context, const DatabaseRecord& database,
                        ShardId logical_id) {
  const std::vector<const ShardInfo*> partitions = database.map.list_partitions(logical_id);
  std::vector<double> load_sums{0};  // Element i covers the partitions before index i.
  for (const ShardInfo* partition : partitions) {
    const ShardRecord& record = *database.find_shard(partition->id);
    load_sums.push_back(load_sums.back() +
                        measure_partition_load(context, database.id, record).get_total() +
                        kLoadPerHash * (1.0 + (partition->range.last - partition->range.first)));
  }
  const double half = load_sums.back() / 2;
  const size_t end_index = std::ranges::lower_bound(load_sums, half) - load_sums.begin();
  const size_t nearest_index =
      load_sums[end_index] - half < half - load_sums[end_index - 1] ? end_index : end_index - 1;
  ShardCut cut{partitions[end_index - 1]};
  if (std::abs(load_sums[nearest_index] - half) <= kMaxBoundaryDeviation * load_sums.back()) {
    cut.boundary = partitions[nearest_index]->range.first;
  }
  return cut;
}

void align_partition(const TermContext& context, const DatabaseRecord& database,
                     ShardRecord& partition) {
  const ShardRecord& first =
      *database.find_shard(list_sibling_ids(database.map, partition.shard_id).front());
  if (&first == &partition || !first.leaving_node_name.empty() ||
      !partition.leaving_node_name.empty()) {
    return;
  }
  const auto choose_worker = [&](const WorkerId& replica) {
    return context.placer.choose_partition_worker_on(database, partition, replica.node_name);
  };
  const WorkerId& primary = first.replicas.front();
  if (primary.node_name != partition.replicas.front().node_name) {
    if (!context.placer.can_serve_log(primary.node_name, database.log)) return;
    return begin_migration(partition, partition.replicas.front().node_name, choose_worker(primary));
  }
  for (const WorkerId& replica : first.replicas) {
    const auto misplaced = std::ranges::find_if(partition.replicas, [&](const WorkerId& other) {
      return first.find_replica(other.node_name) == nullptr;
    });
    if (misplaced != partition.replicas.end() &&
        partition.find_replica(replica.node_name) == nullptr &&
        context.placer.can_serve_log(replica.node_name, database.log)) {
      *misplaced = choose_worker(replica);
    }
  }
}

}  // namespace pagestore
