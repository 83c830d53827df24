#pragma once

#include "base/metrics.h"
#include "compute/cache/residual_cause.h"

namespace pagestore::compute {

struct ResidualMetrics {
  Counter& created_count;
  Gauge& count;
  Gauge& bytes;
};

struct Metrics {
  Metrics();

  [[nodiscard]] const ResidualMetrics& get_residuals(ResidualCause cause) const {
    return residuals[static_cast<size_t>(cause)];
  }

  Gauge& is_ready = get_gauge("compute_ready", "1 while PostgreSQL accepts connections");
  Gauge& has_prefetched_sizes =
      get_gauge("compute_sizes_prefetched", "1 once the size of every relation has been requested");
  Counter& replacements = get_counter("compute_replacements_total",
                                      "Replacements of PostgreSQL and its mount after a failure");
  Gauge& is_idle = get_gauge("compute_idle", "1 while no server runs until the next connection");
  Gauge& is_feedback_failing = get_gauge(
      "compute_feedback_failing", "1 while the hot_standby_feedback of replicas cannot be applied");
  Gauge& is_standby = get_gauge("compute_standby", "1 while the log answers a waiting standby");
  Counter& takeovers = get_counter("compute_takeovers_total", "Takeovers of this standby");
  Gauge& warm_pages = get_gauge("compute_warm_pages", "Pages in the cache of this standby");
  Counter& used_warm_pages = get_counter(
      "compute_used_warm_pages_total", "Pages that a standby's cache has served after a takeover");
  Counter& lease_expirations = get_counter("compute_lease_expirations_total",
                                           "Suspensions of PostgreSQL for lack of a writer lease");
  Gauge& confirmation_age =
      get_gauge("compute_confirmation_age_seconds",
                "Time since the log last confirmed this compute as its writer");
  Counter& appended_bytes =
      get_counter("compute_appended_bytes_total", "WAL that the log has acknowledged");
  Counter& early_appends = get_counter("compute_early_appends_total",
                                       "Appends from the WAL buffers during an earlier flush");
  Counter& read_requests =
      get_counter("compute_read_requests_total", "Reads of any file that the kernel has requested");
  Counter& read_pages =
      get_counter("compute_read_pages_total", "Relation pages that the kernel has requested");
  Counter& fetched_pages = get_counter("compute_fetched_pages_total",
                                       "Pages read from the store for cache misses and read-ahead");
  Counter& offloaded_pages =
      get_counter("compute_offloaded_pages_total",
                  "Pages requested by another event loop than that of commits");
  Counter& compared_pages =
      get_counter("compute_compared_pages_total", "Written pages compared with the store");
  Counter& verified_pages = get_counter("compute_verified_pages_total",
                                        "Written pages checked for replay bugs of the store");
  Counter& replay_mismatches = get_counter("compute_replay_mismatches_total",
                                           "Written pages that the store has replayed wrongly");
  Counter& evicted_pages = get_counter("compute_evicted_pages_total",
                                       "Written pages dropped because the store reproduces them");
  Counter& log_reads =
      get_counter("compute_log_reads_total", "Reads of up to 1 MiB of older WAL from the log");
  Counter& failed_reads = get_counter("compute_failed_store_reads_total",
                                      "Reads from the store that failed after all retries");
  Counter& damaged_blocks = get_counter(
      "compute_damaged_blocks_total", "Reads from the cache directory that failed their checksum");
  Counter& throttled_seconds =
      get_counter("compute_throttled_seconds_total", "Time that writes have waited for eviction");
  Counter& quota_refusals =
      get_counter("compute_quota_refusals_total", "Writes that failed with ENOSPC");
  Gauge& cache_bytes = get_gauge("compute_cache_bytes", "Usage of --cache-mib");
  Gauge& local_bytes = get_gauge("compute_local_bytes", "Usage of --local-data-mib");
  mutable DurationHistogram miss_durations{"compute_miss_seconds",
                                           "Time for which the read of a page waits for the store"};
  mutable DurationHistogram commit_durations{"compute_commit_seconds",
                                             "Time for which a sync of WAL waits for the log"};
  std::vector<ResidualMetrics> residuals;
};

// The series appear with the first call, so that other processes do not export them.
[[nodiscard]] const Metrics& get_metrics();

}  // namespace pagestore::compute
