#include "tools/read_load/dataset.h"

#include <algorithm>
#include <cmath>

#include "postgres/page_mask.h"
#include "tools/bench/clock.h"

namespace pagestore::read_load {
namespace {

constexpr size_t kLoadAppendBytes = 512 * kKiB;
constexpr Duration kFlushTimeout = 120s;
// Readers use one snapshot for longer than kAppendInterval when a commit is late.
constexpr double kProbeReserveFactor = 1.25;

generator::ComputeOptions make_compute_options(uint64_t size_mib, double zipf_exponent,
                                               uint64_t seed) {
  return {.seed = seed,
          .page_count = size_mib * kMiB / kPageSize,
          .row_bytes = 256,
          .update_bytes = 96,
          .mix = generator::kTpcbMix,
          .zipf_exponent = zipf_exponent};
}

Task<> receive_acknowledgement(IngestPlan& plan, Future<Result<Lsn>> acknowledgement,
                               size_t append_count) {
  if (co_await acknowledgement) plan.acknowledged_count = append_count;
}

}  // namespace

Dataset::Dataset(Runtime& runtime, RpcEndpoint& endpoint, uint64_t size_mib, double zipf_exponent,
                 uint64_t seed)
    : runtime_(runtime),
      endpoint_(endpoint),
      compute_(make_compute_options(size_mib, zipf_exponent, seed)) {}

Task<Status> Dataset::load_database(Client& client, CreateDatabaseRequest request,
                                    uint64_t update_bytes) {
  CO_ASSIGN_OR_RETURN(database_, co_await client.create_database(std::move(request)));
  CO_ASSIGN_OR_RETURN(writer_, co_await database_->open_writer());
  for (uint64_t appended_bytes = 0; appended_bytes < update_bytes || !compute_.is_preloaded();) {
    const bool is_update = compute_.is_preloaded();
    WalChunk chunk = compute_.generate_nonempty_append(kLoadAppendBytes).chunk;
    if (is_update) appended_bytes += chunk.bytes.size();
    co_await writer_->wait_for_capacity();
    const Future<Result<Lsn>> acknowledgement = writer_->append(std::move(chunk));
    // Only a writer that has failed answers at once.
    if (acknowledgement.is_ready()) CO_RETURN_IF_ERROR(co_await acknowledgement);
    co_await yield_to_io(runtime_);
  }
  CO_RETURN_IF_ERROR(co_await writer_->append(compute_.generate_nonempty_append(1).chunk));
  const ShardMap map = database_->get_route().map;
  for (const ShardInfo& shard : map.shards) {
    CO_RETURN_IF_ERROR(co_await flush_shard(shard.id));
  }
  co_return {};
}

Task<Status> Dataset::flush_shard(ShardId shard_id) {
  const TimePoint deadline = runtime_.get_time() + kFlushTimeout;
  while (true) {
    const DatabaseRoute& route = database_->get_route();
    CO_ASSIGN_OR_RETURN(
        const ManifestPointer pointer,
        co_await endpoint_.call(route.find_placement(shard_id)->replicas.front().address,
                                FlushShardRequest{route.database_id, shard_id}, kFlushTimeout));
    if (pointer.position.lsn >= compute_.get_cursor().end_lsn) co_return {};
    if (runtime_.get_time() > deadline) {
      co_return make_error(ErrorCode::kTimeout, "the shard has published only up to lsn={}",
                           pointer.position.lsn);
    }
    co_await sleep_for(runtime_, 200ms);
  }
}

generator::Probe Dataset::make_probe(const PageKey& key) const {
  return {key, postgres::compute_page_digest(key.fork, compute_.get_page(key))};
}

const Snapshot& Dataset::get_relation_snapshot() {
  if (relation_snapshot_.lsn == compute_.get_cursor().end_lsn) return relation_snapshot_;
  const ForkId fork_id = std::ranges::max(
      compute_.list_forks(), {}, [&](const ForkId& id) { return compute_.get_fork_size(id); });
  relation_snapshot_ = {.lsn = compute_.get_cursor().end_lsn};
  for (BlockNumber block = 0; block < *compute_.get_fork_size(fork_id); ++block) {
    relation_snapshot_.probes.push_back(make_probe(make_page_key(fork_id, block)));
  }
  return relation_snapshot_;
}

std::unique_ptr<IngestPlan> Dataset::plan_ingest(Duration duration, double bytes_per_second,
                                                 double reads_per_second) {
  const double interval_seconds = bench::to_seconds(IngestPlan::kAppendInterval);
  const double probe_count = std::ceil(kProbeReserveFactor * reads_per_second * interval_seconds);
  generator::Random random(compute_.get_cursor().end_lsn.value, 0);
  auto plan = std::make_unique<IngestPlan>();
  const std::vector<generator::Probe>& probes = get_relation_snapshot().probes;
  random.shuffle(plan->snapshots.emplace_back(relation_snapshot_).probes);
  while (std::ssize(plan->chunks) < duration / IngestPlan::kAppendInterval) {
    generator::Append append =
        compute_.generate_nonempty_append(bytes_per_second * interval_seconds);
    plan->chunks.push_back(std::move(append.chunk));
    Snapshot& snapshot = plan->snapshots.emplace_back(Snapshot{append.end_lsn});
    while (snapshot.probes.size() < probe_count) {
      snapshot.probes.push_back(make_probe(probes[random.draw_below(probes.size())].key));
    }
  }
  return plan;
}

Task<Status> Dataset::run_ingest(IngestPlan& plan) {
  TaskGroup receivers;
  TimePoint send_time = runtime_.get_time();
  for (size_t index = 0; index + 1 < plan.chunks.size(); ++index) {
    co_await writer_->wait_for_capacity();
    receivers.spawn(receive_acknowledgement(plan, writer_->append(plan.chunks[index]), index + 1));
    send_time += IngestPlan::kAppendInterval;
    co_await sleep_for(runtime_, send_time - runtime_.get_time());
  }
  // The last append fails if any has failed.
  CO_RETURN_IF_ERROR(co_await writer_->append(plan.chunks.back()));
  co_return {};
}

}  // namespace pagestore::read_load
