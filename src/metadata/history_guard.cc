#include "metadata/history_guard.h"

#include "base/log.h"
#include "metadata/backup.h"
#include "metadata/position_file.h"

namespace pagestore {
namespace {

constexpr Duration kPollInterval = 3s;

}  // namespace

HistoryGuard::HistoryGuard(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                           Options options)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      object_store_(runtime, *this, object_store,
                    {options_.node.cluster_uuid, options_.node.store_identity_name,
                     [this] { return authorize_upload(); }}) {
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

Task<Result<uint64_t>> HistoryGuard::commit(Transaction transaction) {
  CO_RETURN_IF_ERROR(stop_status_);
  // Another cluster's etcd can have the revisions that the other conditions expect.
  transaction.conditions.push_back(
      {.key = kClusterKey, .value = encode_record(ClusterRecord{options_.node.cluster_uuid})});
  co_return co_await store_.commit(std::move(transaction));
}

Status HistoryGuard::stop_node(const Error& error) {
  if (stop_status_) {
    stop_status_ = Failure(Error{ErrorCode::kUnavailable, error.message});
    options_.stop_node(error);
  }
  return stop_status_;
}

Status HistoryGuard::stop_if_fenced(Status status) {
  if (!status && status.error().code == ErrorCode::kFenced) return stop_node(status.error());
  return stop_status_ ? status : stop_status_;
}

Task<Status> HistoryGuard::verify_cluster_uuid() {
  CO_ASSIGN_OR_RETURN(const auto cluster, co_await load_record<ClusterRecord>(store_, kClusterKey));
  if (cluster.record.uuid == options_.node.cluster_uuid) co_return {};
  CO_RETURN_IF_ERROR(co_await confirm_reads(store_, {{kClusterKey, cluster.revision}}));
  co_return stop_node(
      {ErrorCode::kFenced,
       fmt::format(
           "etcd is empty or another cluster's: it has cluster_uuid={:?}, and this node has "
           "cluster_uuid={:?}; check --etcd, or run `pagestore metadata recover`",
           cluster.record.uuid, options_.node.cluster_uuid)});
}

Task<Status> HistoryGuard::verify_history() {
  CO_RETURN_IF_ERROR(stop_status_);
  std::optional<HistoryPosition> known = position_;
  if (!known) {
    const auto saved = co_await load_position_file(runtime_.get_disk(), options_.data_directory);
    if (!saved && saved.error().code == ErrorCode::kUnsupportedFormat) {
      co_return stop_node(saved.error());
    }
    if (!saved) log_warning("etcd_position_unreadable", {{"error", saved.error()}});
    if (saved) known = *saved;
  }
  // The node has registered in the current generation, unless a recovery has begun since.
  const uint64_t generation_base = get_generation_base(options_.node.incarnation);
  if (known && known->term < generation_base) known.reset();
  const Result<HistoryPosition> current =
      co_await check_history(store_, known.value_or(HistoryPosition{}), "this node");
  if (!current) co_return stop_if_fenced(Failure(current.error()));
  // Every history contains the position of a worker that has seen no controller yet.
  if (!known || known->term == 0) CO_RETURN_IF_ERROR(co_await verify_cluster_uuid());
  if (get_generation_base(current->term) != generation_base) {
    co_return stop_if_fenced(make_error(
        ErrorCode::kFenced, "etcd was replaced during this start: term={} incarnation={}",
        current->term, options_.node.incarnation));
  }
  position_ = *current;
  co_return stop_status_;
}

Task<Status> HistoryGuard::verify_backup_position() {
  const uint64_t claim_count = claim_count_;
  const auto names = co_await check_cluster_backup(store_, object_store_);
  if (!names) co_return stop_if_fenced(Failure(names.error()));
  // A recovery replaces both etcd and the backup, and only the generation shows that.
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  checked_claim_count_ = claim_count;
  is_backup_check_due_ = false;
  co_return {};
}

Task<Status> HistoryGuard::authorize_upload() {
  if (checked_claim_count_ == claim_count_) co_return stop_status_;
  co_return co_await backup_check_.request_execution();
}

Task<Status> HistoryGuard::write_position_file() {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await store_position_file(runtime_.get_disk(), options_.data_directory, *position_);
}

Task<> HistoryGuard::check_backup() { std::ignore = co_await backup_check_.request_execution(); }

Task<> HistoryGuard::poll_history() {
  while (stop_status_) {
    if (!co_await verification_.request_execution()) {
      is_backup_check_due_ = true;
    } else if (is_backup_check_due_ && backup_task_.get_task_count() == 0) {
      backup_task_.spawn(check_backup());
    }
    co_await sleep_for(runtime_, kPollInterval);
  }
}

}  // namespace pagestore
