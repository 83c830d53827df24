#include "tools/bench/append_pipeline.h"

#include <cmath>

namespace pagestore::bench {
namespace {

constexpr size_t kPreloadAppendBytes = kMiB;

double get_total_seconds(const Workload& workload) {
  return workload.warmup_seconds + workload.duration_seconds;
}

size_t compute_queue_length(const DatabaseSpec& database) {
  // Appends that were generated for a rate above the capacity are still sent after it has fallen.
  const double lookahead_seconds = database.max_unacknowledged_bytes == 0 ? 0.25 : 0.05;
  return 4 + static_cast<size_t>(lookahead_seconds / database.append_interval_seconds);
}

// The probes of tick 0 suffice for a database with no writes and few reads.
uint64_t compute_last_tick(const Workload& workload, const DatabaseSpec& database) {
  constexpr double kMaxReadsOfIdleDatabase = 100;
  const bool is_idle =
      database.log_bytes_per_second.get_max_rate() == 0 &&
      database.get_total_read_rate() * get_total_seconds(workload) <= kMaxReadsOfIdleDatabase;
  return is_idle ? 0 : std::ceil(get_total_seconds(workload) / database.append_interval_seconds);
}

// Captures three times the mean demand, so that reads rarely repeat a probe.
generator::ProbeCounts compute_probe_counts(const DatabaseSpec& database, double start_seconds,
                                            double seconds) {
  const auto compute_count = [&](ReadClass read_class, double share = 1) -> uint32_t {
    if (!database.has_reads(read_class)) return 0;
    // While commits stall, the reads of any later time use these probes.
    const double rate = database.get_read_rates(read_class).get_rate(start_seconds);
    return std::max(1.0, std::ceil(3 * rate * share * seconds));
  };
  const uint32_t half_count = compute_count(ReadClass::kJustAcknowledged, 0.5);
  return {.by_kind = {half_count,
                      half_count + compute_count(ReadClass::kLaggingReplica) +
                          compute_count(ReadClass::kHistory) + compute_count(ReadClass::kHinted),
                      compute_count(ReadClass::kCacheMiss), compute_count(ReadClass::kMapPage),
                      compute_count(ReadClass::kSize), compute_count(ReadClass::kStaticPage),
                      compute_count(ReadClass::kHotPage), compute_count(ReadClass::kVmPage),
                      compute_count(ReadClass::kFsmPage)},
          .scan_count = compute_count(ReadClass::kScan),
          .pages_per_scan = database.pages_per_scan};
}

}  // namespace

AppendPipeline::AppendPipeline(const Workload& workload, const DatabaseSpec& database)
    : database_(database),
      last_tick_(compute_last_tick(workload, database)),
      // A random phase keeps the databases of a group from appending at the same instant.
      first_tick_seconds_(generator::Random(database.compute.seed, UINT32_MAX).draw_fraction() *
                              database.append_interval_seconds -
                          workload.warmup_seconds),
      seconds_per_append_(last_tick_ == 0 ? get_total_seconds(workload)
                                          : database.append_interval_seconds),
      sequencer_(database.compute),
      appends_(compute_queue_length(database)) {
  for (uint32_t index = 0; index < database.compute.partition_count; ++index) {
    stages_.emplace_back(compute_queue_length(database));
  }
}

void AppendPipeline::add_jobs(std::vector<BackgroundJob>& jobs) {
  for (uint32_t index = 0; index < stages_.size(); ++index) {
    jobs.emplace_back([this, index] { return generate_slice(index); });
  }
  jobs.emplace_back([this] { return assemble_append(); });
}

double AppendPipeline::get_tick_seconds(uint64_t tick) const {
  return first_tick_seconds_ + (static_cast<double>(tick) - 1) * database_.append_interval_seconds;
}

StepResult AppendPipeline::generate_slice(uint32_t partition_index) {
  Stage& stage = stages_[partition_index];
  if (!is_started_ || stage.slices.is_full()) return StepResult::kBlocked;
  if (!stage.partition) {
    stage.partition = std::make_unique<generator::Partition>(database_.compute, partition_index);
  }
  PlannedSlice planned{.is_preload = !stage.partition->is_preloaded()};
  if (planned.is_preload) {
    planned.slice = stage.partition->generate_preload_slice(kPreloadAppendBytes);
  } else {
    const uint64_t tick = stage.next_tick++;
    const double seconds = get_tick_seconds(tick + skipped_tick_count_);
    const double rate = tick == 0 ? 0 : database_.log_bytes_per_second.get_rate(seconds);
    planned.slice = stage.partition->generate_slice(
        std::llround(rate * database_.append_interval_seconds),
        compute_probe_counts(database_, seconds, seconds_per_append_));
  }
  const size_t byte_count = planned.slice.payload.size() * stages_.size();
  stage.slices.push_item(std::move(planned), byte_count);
  if (stage.next_tick <= last_tick_) return StepResult::kProgress;
  stage.partition.reset();
  return StepResult::kFinished;
}

StepResult AppendPipeline::assemble_append() {
  if (appends_.is_full()) return StepResult::kBlocked;
  bool is_preload = false;
  for (Stage& stage : stages_) {
    if (!stage.next_slice) stage.next_slice = stage.slices.pop_item();
    if (!stage.next_slice) return StepResult::kBlocked;
    is_preload |= stage.next_slice->is_preload;
  }
  // A partition that has finished its preload contributes nothing until the others have.
  std::vector<generator::Slice> slices(stages_.size());
  for (size_t index = 0; index < stages_.size(); ++index) {
    std::optional<PlannedSlice>& next_slice = stages_[index].next_slice;
    if (next_slice->is_preload != is_preload) continue;
    slices[index] = std::move(next_slice->slice);
    next_slice.reset();
  }
  PlannedAppend planned{sequencer_.assemble_append(slices), is_preload};
  const size_t byte_count = planned.append.chunk.bytes.size();
  appends_.push_item(std::move(planned), byte_count);
  if (!is_preload) ++assembled_tick_count_;
  return assembled_tick_count_ > last_tick_ ? StepResult::kFinished : StepResult::kProgress;
}

}  // namespace pagestore::bench
