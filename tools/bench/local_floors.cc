#include "tools/bench/local_floors.h"

#include <algorithm>

namespace pagestore::bench {
namespace {

constexpr size_t kLogReplicaCount = 3;
// The floors beside the load have this fraction of its rates.
constexpr double kConcurrentRateFraction = 0.05;

}  // namespace

LocalFloors::LocalFloors(const std::vector<DatabaseSpec>& databases, bool busy_polls)
    : busy_polls_(busy_polls) {
  for (const DatabaseSpec& spec : databases) reads_per_second_ += spec.get_total_read_rate();
  const auto get_log_rate = [](const DatabaseSpec& spec) {
    return spec.log_bytes_per_second.get_max_rate();
  };
  const DatabaseSpec& busiest = *std::ranges::max_element(databases, {}, get_log_rate);
  if (get_log_rate(busiest) == 0) return;
  commits_per_second_ = 1 / busiest.append_interval_seconds;
  append_bytes_ = std::clamp<size_t>(get_log_rate(busiest) / commits_per_second_, 1, 64 * kMiB);
}

Result<std::unique_ptr<LocalFloors>> LocalFloors::start(const std::vector<DatabaseSpec>& databases,
                                                        const std::string& directory,
                                                        bool busy_polls) {
  std::unique_ptr<LocalFloors> floors(new LocalFloors(databases, busy_polls));
  ASSIGN_OR_RETURN(floors->disk_server_, FloorServer::start({.directory = directory}));
  const std::vector addresses(kLogReplicaCount, floors->disk_server_->get_address());
  ASSIGN_OR_RETURN(floors->forwarding_server_, FloorServer::start({.next_addresses = addresses}));
  return floors;
}

Result<FloorLatencies> LocalFloors::measure_before_load(double seconds) {
  FloorLatencies latencies;
  ASSIGN_OR_RETURN(latencies.reads, measure_reads(seconds, reads_per_second_, /*is_cached=*/false));
  ASSIGN_OR_RETURN(latencies.cached_reads,
                   measure_reads(seconds, reads_per_second_, /*is_cached=*/true));
  ASSIGN_OR_RETURN(latencies.commits, measure_commits(seconds, commits_per_second_));
  return latencies;
}

void LocalFloors::start_beside_load(const MeasurementWindow& window) {
  const double seconds = to_seconds(window.end_time - window.start_time);
  concurrent_reads_ = std::async(std::launch::async, [=, this] {
    sleep_until(stop_source_.get_token(), window.start_time);
    return measure_reads(seconds, kConcurrentRateFraction * reads_per_second_, /*is_cached=*/false);
  });
  concurrent_commits_ = std::async(std::launch::async, [=, this] {
    sleep_until(stop_source_.get_token(), window.start_time);
    return measure_commits(seconds, kConcurrentRateFraction * commits_per_second_);
  });
}

Result<FloorLatencies> LocalFloors::wait_for_latencies_beside_load() {
  FloorLatencies latencies;
  ASSIGN_OR_RETURN(latencies.reads, concurrent_reads_.get());
  ASSIGN_OR_RETURN(latencies.commits, concurrent_commits_.get());
  return latencies;
}

Result<Histogram> LocalFloors::measure_reads(double seconds, double rate, bool is_cached) const {
  if (rate == 0) return Histogram();
  const FloorOptions options{.seconds = seconds,
                             .requests_per_second = rate,
                             .busy_polls = busy_polls_,
                             .server_address = disk_server_->get_address(),
                             .stop_token = stop_source_.get_token()};
  return is_cached ? measure_cached_read_floor(options) : measure_read_floor(options);
}

Result<Histogram> LocalFloors::measure_commits(double seconds, double rate) const {
  if (rate == 0) return Histogram();
  return measure_commit_floor({.seconds = seconds,
                               .requests_per_second = rate,
                               .busy_polls = busy_polls_,
                               .server_address = forwarding_server_->get_address(),
                               .stop_token = stop_source_.get_token()},
                              append_bytes_);
}

}  // namespace pagestore::bench
