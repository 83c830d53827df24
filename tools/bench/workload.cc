#include "tools/bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace pagestore::bench {
namespace {

constexpr uint32_t kDatabasesWithShardFiguresPerGroup = 2;

// Returns count weights whose mean is 1.
std::vector<double> make_zipf_weights(uint32_t count, double exponent) {
  std::vector<double> weights(count);
  for (uint32_t index = 0; index < count; ++index) weights[index] = std::pow(index + 1, -exponent);
  const double mean = std::accumulate(weights.begin(), weights.end(), 0.0) / count;
  for (double& weight : weights) weight /= mean;
  return weights;
}

template <typename Integer>
void scale_count(Integer& count, double factor) {
  count = static_cast<Integer>(std::ceil(static_cast<double>(count) * factor));
}

void scale_size(DatabaseSpec& database, double factor) {
  scale_count(database.compute.page_count, factor);
  scale_count(database.compute.static_page_count, factor);
  scale_count(database.compute.cache_page_count, factor);
}

void scale_rates(DatabaseSpec& database, double factor) {
  database.log_bytes_per_second.scale_points(1, factor);
  for (RateCurve& curve : database.reads_per_second) curve.scale_points(1, factor);
}

}  // namespace

double RateCurve::get_rate(double seconds) const {
  if (points.empty()) return 0;
  const auto next = std::ranges::upper_bound(points, seconds, {}, &Point::seconds);
  if (next == points.begin()) return next->rate;
  const Point& previous = *std::prev(next);
  if (next == points.end()) return previous.rate;
  return std::lerp(previous.rate, next->rate,
                   (seconds - previous.seconds) / (next->seconds - previous.seconds));
}

double RateCurve::get_max_rate() const {
  return points.empty() ? 0 : std::ranges::max(points, {}, &Point::rate).rate;
}

void RateCurve::scale_points(double seconds_factor, double rate_factor) {
  for (Point& point : points) point = {point.seconds * seconds_factor, point.rate * rate_factor};
}

double DatabaseSpec::get_total_read_rate() const {
  double total_rate = 0;
  for (const RateCurve& curve : reads_per_second) total_rate += curve.get_max_rate();
  return total_rate;
}

std::vector<DatabaseSpec> list_databases(const Workload& workload) {
  std::vector<DatabaseSpec> databases;
  for (uint32_t group_index = 0; group_index < workload.groups.size(); ++group_index) {
    const DatabaseGroup& group = workload.groups[group_index];
    const auto size_weights = make_zipf_weights(group.count, group.size_exponent);
    const auto activity_weights = make_zipf_weights(group.count, group.activity_exponent);
    for (uint32_t index = 0; index < group.count; ++index) {
      DatabaseSpec& database = databases.emplace_back(group.mean_database);
      if (group.count > 1) database.name += fmt::format("-{}", index + 1);
      database.group_index = group_index;
      database.has_shard_figures = index < kDatabasesWithShardFiguresPerGroup;
      database.compute.seed = workload.seed + (uint64_t{databases.size() - 1} << 32);
      scale_size(database, size_weights[index]);
      scale_rates(database, activity_weights[index]);
    }
  }
  return databases;
}

void set_duration(Workload& workload, double duration_seconds) {
  const double factor = duration_seconds / workload.duration_seconds;
  workload.duration_seconds = duration_seconds;
  for (TimelineEvent& event : workload.timeline) event.at_seconds *= factor;
  for (DatabaseGroup& group : workload.groups) {
    group.mean_database.log_bytes_per_second.scale_points(factor, 1);
    for (RateCurve& curve : group.mean_database.reads_per_second) curve.scale_points(factor, 1);
  }
}

void scale_workload(Workload& workload, double factor) {
  scale_count(workload.generator_count, std::min(factor, 1.0));
  for (DatabaseGroup& group : workload.groups) {
    if (group.count > 1) {
      scale_count(group.count, factor);
      group.count = std::max(group.count, 2U);  // Keeps the form of the names.
      continue;
    }
    DatabaseSpec& database = group.mean_database;
    scale_size(database, factor);
    scale_rates(database, factor);
    if (factor >= 1) continue;
    // Each shard keeps its number of stripes.
    scale_count(database.compute.stripe_size_pages, factor);
    scale_count(database.compute.partition_count, factor);
  }
}

double compute_machine_scale(const Workload& workload, const MachineResources& machine) {
  // Generous estimates for the generator and all servers together.
  constexpr double kLogBytesPerCoreSecond = 6e6;
  constexpr double kReadsPerCoreSecond = 5000;
  constexpr double kMemoryPerDatabaseByte = 8;
  constexpr double kDiskPerLogByte = 8;
  double required_disk = 0;
  double required_cores = 0;
  double required_memory = 0;
  for (const DatabaseGroup& group : workload.groups) {
    const DatabaseSpec& database = group.mean_database;
    required_cores +=
        group.count * (database.log_bytes_per_second.get_max_rate() / kLogBytesPerCoreSecond +
                       database.get_total_read_rate() / kReadsPerCoreSecond);
    const double log_bytes = database.log_bytes_per_second.get_max_rate() *
                             (workload.warmup_seconds + workload.duration_seconds);
    required_disk +=
        kDiskPerLogByte * group.count * (log_bytes + database.compute.page_count * kPageSize);
    required_memory +=
        kMemoryPerDatabaseByte * group.count * database.compute.page_count * kPageSize;
  }
  return 1 /
         std::max({1.0, required_cores / machine.core_count, required_memory / machine.memory_bytes,
                   required_disk / std::max<uint64_t>(machine.free_disk_bytes, 1)});
}

}  // namespace pagestore::bench
