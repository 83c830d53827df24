#include "metadata/history_guard.h"

#include "base/log.h"
#include "metadata/backup.h"
#include "metadata/record_file.h"

namespace pagestore {
namespace {

constexpr const char* kPositionFileName = "/etcd-position";
constexpr Duration kPollInterval = 3s;
constexpr Duration kMaxVerificationGap = 2 * kPollInterval + 1s;
constexpr Duration kMinSaveInterval = 200ms;
// How long a takeover waits for the object store.
constexpr Duration kControllerBackupTimeout = 1s;

Task<> forward_status(Future<Status> future, Promise<Status> promise) {
  promise.set_value(co_await future);
}

Task<> wait_at_most(Scheduler& scheduler, Future<Status> future, Duration timeout) {
  const Promise<Status> promise(scheduler);
  Timer timer(scheduler);
  timer.start(timeout, [promise] { promise.set_value({}); });
  TaskGroup forwarding;
  forwarding.spawn(forward_status(std::move(future), promise));
  std::ignore = co_await promise.get_future();
}

}  // namespace

HistoryGuard::HistoryGuard(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                           Options options)
    : runtime_(runtime),
      store_(store),
      object_store_(object_store),
      options_(std::move(options)),
      verification_time_(runtime.get_time()) {
  if (options_.worker_index == 0) poll_task_.spawn(poll_history());
}

Task<Result<std::optional<KeyValue>>> HistoryGuard::get(std::string key) {
  CO_ASSIGN_OR_RETURN(std::optional<KeyValue> entry, co_await store_.get(std::move(key)));
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return entry;
}

Task<Result<Snapshot>> HistoryGuard::list(std::string prefix) {
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await store_.list(std::move(prefix)));
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return snapshot;
}

// A shard server that claimed a lost writer term would overwrite that term's objects. A controller
// has to take over without the object store; it checks the backup again before each deletion.
Task<Result<uint64_t>> HistoryGuard::commit(Transaction transaction) {
  check_for_gap();
  if (needs_backup_check_ && options_.role == NodeRole::kShardServer) {
    CO_RETURN_IF_ERROR(co_await backup_check_.request_execution());
  } else if (needs_backup_check_ && options_.role == NodeRole::kController) {
    co_await wait_at_most(runtime_, backup_check_.request_execution(), kControllerBackupTimeout);
    needs_backup_check_ = false;
  }
  CO_RETURN_IF_ERROR(stop_status_);
  co_return co_await store_.commit(std::move(transaction));
}

Status HistoryGuard::stop_if_fenced(Status status) {
  if (stop_status_ && !status && status.error().code == ErrorCode::kFenced) {
    stop_status_ = Failure(Error{ErrorCode::kUnavailable, status.error().message});
    options_.stop_node(status.error());
  }
  return stop_status_ ? status : stop_status_;
}

void HistoryGuard::check_for_gap() {
  needs_backup_check_ |= runtime_.get_time() > verification_time_ + kMaxVerificationGap;
}

Task<Status> HistoryGuard::verify_history() {
  CO_RETURN_IF_ERROR(stop_status_);
  std::optional<HistoryPosition> known = position_;
  if (!known) {
    const auto saved = co_await load_record_file<HistoryPosition>(
        runtime_.get_disk(), options_.data_directory + kPositionFileName);
    if (!saved) log_warning("etcd_position_unreadable", {{"error", saved.error()}});
    if (saved) known = *saved;
  }
  // The node has registered in the current generation, unless a recovery has begun since.
  const uint64_t generation_base = get_generation_base(options_.incarnation);
  if (known && known->term < generation_base) known.reset();
  const Result<HistoryPosition> current =
      co_await check_history(store_, known.value_or(HistoryPosition{}), "this node");
  if (!current) co_return stop_if_fenced(Failure(current.error()));
  if (get_generation_base(current->term) != generation_base) {
    co_return stop_if_fenced(make_error(
        ErrorCode::kFenced, "etcd was replaced during this start: term={} incarnation={}",
        current->term, options_.incarnation));
  }
  check_for_gap();
  verification_time_ = runtime_.get_time();
  position_ = *current;
  co_return stop_status_;
}

Task<Status> HistoryGuard::verify_backup_position() {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  if (!needs_backup_check_) co_return {};
  const auto names = co_await check_cluster_backup(store_, object_store_);
  if (!names) co_return stop_if_fenced(Failure(names.error()));
  needs_backup_check_ = false;
  verification_time_ = runtime_.get_time();
  co_return stop_status_;
}

Task<Status> HistoryGuard::write_position_file() {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await store_record_file(runtime_.get_disk(),
                                       options_.data_directory + kPositionFileName, *position_);
}

void HistoryGuard::schedule_position_save() {
  is_save_due_ = true;
  if (save_task_.get_task_count() == 0) save_task_.spawn(save_positions());
}

Task<> HistoryGuard::save_positions() {
  while (std::exchange(is_save_due_, false)) {
    if (!co_await save_position()) is_save_due_ = true;
    co_await sleep_for(runtime_, kMinSaveInterval);
  }
}

Task<> HistoryGuard::poll_history() {
  while (stop_status_) {
    std::ignore = co_await backup_check_.request_execution();
    co_await sleep_for(runtime_, kPollInterval);
  }
}

}  // namespace pagestore
