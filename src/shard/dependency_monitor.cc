#include "shard/dependency_monitor.h"

#include "base/log.h"
#include "base/zero_buffer.h"
#include "metadata/records.h"
#include "metadata/store_identity.h"

namespace pagestore {
namespace {

constexpr Duration kMaxAttachDuration = 1s;
constexpr Duration kMaxIoDuration = 2s;
constexpr Duration kMinDegradedDuration = 3s;
// Exceeds the longest delay between two attempts of a flush.
constexpr Duration kMaxAppendFailureInterval = 8s;
constexpr Duration kProbeInterval = 500ms;
// The cause of a stalled reply is usually at the client, and the probe then succeeds.
constexpr Duration kReplySymptomInterval = 5s;
constexpr size_t kDiskProbeBytes = kMiB;

}  // namespace

void DependencyMonitor::record_symptoms(uint64_t io_failure_count, bool is_attaching,
                                        Duration pending_io_duration, bool is_reply_stalled) {
  const TimePoint now = context_.runtime.get_time();
  attach_start_time_ =
      is_attaching ? std::optional(attach_start_time_.value_or(now)) : std::nullopt;
  const bool has_symptom = std::exchange(io_failure_count_, io_failure_count) != io_failure_count ||
                           now - attach_start_time_.value_or(now) > kMaxAttachDuration ||
                           pending_io_duration > kMaxIoDuration ||
                           (is_reply_stalled && now >= next_reply_symptom_time_);
  if (!has_symptom || probe_task_.get_task_count() > 0) return;
  probe_start_time_ = now;
  next_reply_symptom_time_ = now + kReplySymptomInterval;
  probe_task_.spawn(run_probes());
}

void DependencyMonitor::record_append_failures(uint64_t append_failure_count) {
  const TimePoint now = context_.runtime.get_time();
  if (now - last_append_failure_time_.value_or(now) > kMaxAppendFailureInterval) {
    last_append_failure_time_.reset();
  }
  if (std::exchange(append_failure_count_, append_failure_count) == append_failure_count) return;
  if (!std::exchange(last_append_failure_time_, now)) first_append_failure_time_ = now;
}

bool DependencyMonitor::is_degraded() const {
  if (last_append_failure_time_ >= first_append_failure_time_ + kMinDegradedDuration) return true;
  return probe_task_.get_task_count() > 0 &&
         context_.runtime.get_time() - probe_start_time_ >= kMinDegradedDuration;
}

Task<> DependencyMonitor::run_probes() {
  const Status status = co_await probe_dependencies();
  if (status) co_return;
  log_warning("dependency_probe_failed", {{"error", status.error()}});
  do {
    co_await sleep_for(context_.runtime, kProbeInterval);
  } while (!co_await probe_dependencies());
  log_info("dependency_probe_recovered");
}

Task<Status> DependencyMonitor::probe_dependencies() {
  CO_RETURN_IF_ERROR(co_await probe_disk());
  CO_ASSIGN_OR_RETURN(const auto identity, co_await load_record<StoreIdentityRecord>(
                                               context_.metadata_store, kStoreIdentityKey));
  if (identity.revision == 0) co_return {};
  CO_RETURN_IF_ERROR(
      co_await check_store_identity(context_.object_store, identity.record.object_name));
  // The name of an object cannot have uppercase letters.
  std::string prober_name = "worker-";
  for (const unsigned char byte : context_.node.name) prober_name += fmt::format("{:02x}", byte);
  co_return co_await probe_store_upload(context_.object_store,
                                        fmt::format("{}-{}", prober_name, context_.worker_index));
}

Task<Status> DependencyMonitor::probe_disk() {
  Disk& disk = context_.runtime.get_disk();
  const std::string path = context_.data_directory + "/disk-probe";
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await disk.open(path, {.creates_file = true, .writes_through = true}));
  const Status status = co_await file->write(0, {make_zero_buffer(kDiskProbeBytes)});
  CO_RETURN_IF_ERROR(co_await disk.remove(path));
  co_return status;
}

}  // namespace pagestore
