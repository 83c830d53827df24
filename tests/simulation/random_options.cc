#include "tests/simulation/random_options.h"

#include "base/test_hook.h"

namespace pagestore::simulation {

namespace {

// Returns minimum times a power of two, at most maximum.
template <typename T>
T draw_scaled(RandomSource& random, T minimum, T maximum) {
  const uint64_t ratio = maximum / minimum;
  return minimum * (1 << random.draw_below(std::bit_width(ratio)));
}

LogOptions draw_log_options(RandomSource& random) {
  LogOptions options = make_tiny_log_options();
  options.segment_bytes = draw_scaled(random, 64 * kKiB, 256 * kKiB);
  options.retained_journal_bytes = draw_scaled(random, 64 * kKiB, kMiB);
  options.max_concurrent_writes = random.draw_between(1, 3);
  options.cache_bytes = draw_scaled(random, 4 * kKiB, 256 * kKiB);
  options.archive_object_bytes = draw_scaled(random, 8 * kKiB, 128 * kKiB);
  options.max_batch_bytes = draw_scaled(random, 2 * kKiB, 32 * kKiB);
  // In a third of the seeds, jitter starts and ends compression, and pauses do so for delegation.
  if (options.max_concurrent_writes == 2) {
    options.link_limit = {.window_duration = 20ms,
                          .min_busy_fraction = 0.01,
                          .min_bytes_per_second = 0,
                          .relief_duration = 300ms};
    options.delegation = {
        .min_bytes_per_second = 0, .window_duration = 50ms, .min_duration = 300ms};
  }
  return options;
}

StorageOptions draw_storage_options(RandomSource& random) {
  StorageOptions options;
  options.page_cache_bytes = draw_scaled(random, 32 * kKiB, 2 * kMiB);
  options.block_cache_bytes = draw_scaled(random, 8 * kKiB, 512 * kKiB);
  options.write_buffer_bytes = draw_scaled(random, 128 * kKiB, 4 * kMiB);
  options.memory_bytes = options.page_cache_bytes + options.write_buffer_bytes / 2;
  options.disk_cache_bytes = draw_scaled(random, 128 * kKiB, 16 * kMiB);
  options.flush_threshold_bytes = draw_scaled(random, 8 * kKiB, 128 * kKiB);
  options.max_flush_age = draw_scaled<Duration>(random, 500ms, 8s);
  options.max_unpublished_bytes = draw_scaled(random, 128 * kKiB, 4 * kMiB);
  options.max_open_file_count = draw_scaled(random, 4, 64);
  options.uses_direct_io = random.draw_boolean(0.3);
  options.fetch_chunk_bytes = draw_scaled(random, 4 * kKiB, 32 * kKiB);
  options.scan_fetch_bytes = options.fetch_chunk_bytes * draw_scaled(random, 1, 4);
  options.scan_read_bytes = draw_scaled(random, 4 * kKiB, 64 * kKiB);
  options.target_block_bytes = draw_scaled(random, 512, 4096);
  options.max_block_bytes = options.target_block_bytes * draw_scaled(random, 1, 4);
  options.index_leaf_entry_count = draw_scaled(random, 2, 32);
  options.target_file_bytes = draw_scaled(random, 32 * kKiB, kMiB);
  options.merge_step_bytes = draw_scaled(random, 4 * kKiB, 64 * kKiB);
  options.image_delta_count = draw_scaled(random, 8, 128);
  options.dependent_image_piece_count = draw_scaled(random, 16, 256);
  options.chain_step_piece_count = options.dependent_image_piece_count / 2;
  options.first_attempt_piece_count = 2 * options.chain_step_piece_count;
  options.fsm_index_bytes = options.page_cache_bytes / 16;
  options.compaction_fanout = random.draw_between(2, 5);
  // A quarter of the seeds flush a slow log lazily, as the default does.
  options.log_bytes_per_aged_flush =
      options.compaction_fanout == 5 ? options.flush_threshold_bytes : 0;
  options.max_layer_count = random.draw_between(6, 12);
  options.barrier_reclaim_interval = draw_scaled<Duration>(random, 1s, 16s);
  options.idle_timeout = draw_scaled<Duration>(random, 1s, 64s);
  // Most seeds write summary layers in all merges, or in all but the first ones.
  options.max_plain_merge_flush_count =
      options.max_layer_count % 4 == 0 ? 16 : options.max_layer_count % 2;
  return options;
}

ControllerOptions draw_controller_options(RandomSource& random) {
  ControllerOptions options;
  options.shard_failover_delay = draw_scaled<Duration>(random, 500ms, 2s);
  // Half of the seeds defer the failover of idle databases, as a large cluster does.
  if (options.shard_failover_delay > 1s) options.max_prompt_repair_count = 0;
  options.idle_repair_delay = 4 * options.shard_failover_delay;
  options.busy_log_bytes_per_second = draw_scaled(random, 8 * kKiB, kMiB);
  options.log_replacement_delay = draw_scaled<Duration>(random, 500ms, 8s);
  options.warm_replica_reads_per_second = random.draw_boolean(0.5) ? 5 : 0;
  options.warm_replica_delay = 500ms;
  options.warm_replica_idle_timeout = 2s;
  options.catch_up_timeout = draw_scaled<Duration>(random, 500ms, 8s);
  options.warm_up_timeout = draw_scaled<Duration>(random, 100ms, 2s);
  options.replica_removal_delay = draw_scaled<Duration>(random, 100ms, 1s);
  options.collection_interval = draw_scaled<Duration>(random, 250ms, 2s);
  if (random.draw_boolean(0.3)) {
    options.worker_reads_per_second = draw_scaled<uint64_t>(random, 20, 400);
    options.hot_shard_delay = 1s;
    options.division_delay = 250ms;
    options.rejoin_delay = 500ms;
    options.cold_shard_delay = 2s;
    options.rebalance_delay = draw_scaled<Duration>(random, 500ms, 4s);
  }
  options.deletion_grace_period = 6s;  // Above the delay of an ambiguous write.
  return options;
}

generator::ComputeOptions draw_compute_options(RandomSource& random) {
  generator::ComputeOptions options{.seed = random.draw_bits(),
                                    .page_count = random.draw_between(4, 12)};
  options.indexes_per_table = random.draw_below(3) == 0 ? 0 : 1;
  options.row_bytes = draw_scaled(random, 128, 1024);
  options.staging_table_pages = random.draw_between(2, 4);
  if (random.draw_boolean(0.2)) options.mix = generator::kChurnMix;
  options.operations_per_transaction = random.draw_between(1, 4);
  options.checkpoint_interval_bytes = random.draw_boolean(0.3) ? 256 * kKiB : 0;
  // Without digests, a wrong page is returned rather than refused.
  options.emits_digests = random.draw_boolean(0.5);
  return options;
}

}  // namespace

ServerOptions draw_server_options(RandomSource& random) {
  LogOptions log = draw_log_options(random);
  const size_t max_queued_bytes = draw_scaled(random, 4 * kKiB, 256 * kKiB);
  log.min_shard_lag_bytes = draw_scaled(random, 64 * kKiB, 4 * kMiB);
  return {.log = log,
          .stream = {.max_queued_bytes = max_queued_bytes,
                     .catch_up_step_bytes = draw_scaled(random, 2 * kKiB, 64 * kKiB),
                     .max_leader_catch_up_bytes = draw_scaled(random, 4 * kKiB, 256 * kKiB),
                     .tail_limits = {.max_entry_count = draw_scaled<uint64_t>(random, 1, 256)}},
          .shard = {.storage = draw_storage_options(random),
                    .idle_timeout = draw_scaled<Duration>(random, 20ms, 2560ms)},
          .controller = draw_controller_options(random)};
}

checker::WorkloadOptions draw_workload_options(RandomSource& random, size_t database_count) {
  checker::WorkloadOptions options{.compute = draw_compute_options(random)};
  options.client.retry_timeout = draw_scaled<Duration>(random, 2s, 16s);
  options.database.shard_count = random.draw_between(1, 4);
  options.database.stripe_size_pages = random.draw_boolean(0.1) ? 2048 : draw_scaled(random, 1, 4);
  if (random.draw_boolean(0.7)) options.database.retention_seconds = random.draw_between(1, 3);
  if (random.draw_boolean(0.25))
    options.base_backup_log_bytes = draw_scaled(random, 32 * kKiB, 128 * kKiB);
  options.max_append_bytes = draw_scaled(random, kKiB, 4 * kKiB);
  options.append_interval = database_count * draw_scaled<Duration>(random, 20ms, 80ms);
  options.read_interval = database_count * draw_scaled<Duration>(random, 25ms, 100ms);
  options.takeover_interval = draw_scaled<Duration>(random, 1s, 16s);
  options.split_interval = database_count * draw_scaled<Duration>(random, 500ms, 4s);
  options.merge_interval = database_count * draw_scaled<Duration>(random, 500ms, 8s);
  options.migration_interval = draw_scaled<Duration>(random, 1s, 16s);
  options.flush_interval = draw_scaled<Duration>(random, 500ms, 8s);
  options.max_shard_count = options.database.shard_count + 10;
  return options;
}

}  // namespace pagestore::simulation
