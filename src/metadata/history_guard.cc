#include "metadata/history_guard.h"

#include <algorithm>

#include "base/log.h"
#include "base/quote.h"
#include "metadata/backup.h"
#include "metadata/position_file.h"
#include "metadata/recovery_records.h"
#include "metadata/store_identity.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

constexpr Duration kPollInterval = 3s;
// A position file whose read errors last this long counts as damaged.
constexpr Duration kPositionReadTimeout = 2s;
// The controller normally has a registration in its backup within 1 s.
constexpr Duration kRegistrationBackupTimeout = 10s;
constexpr Duration kSharingWaitInterval = 10min;

// Returns kUnavailable if the cluster's backup predates this start of node.
Task<Status> check_backup_has_node(GuardedObjectStore& object_store, NodeIdentity node) {
  // The marker that follows the backup's upload also serves if the backup is missing or damaged.
  if (co_await object_store.check_new_marker() && object_store.is_confirmed()) co_return {};
  const Result<ClusterBackup> backup = co_await load_cluster_backup(object_store);
  if (!backup && is_transient(backup.error().code)) co_return Failure(backup.error());
  if (backup && std::ranges::any_of(backup->servers, [&](const ServerRecord& server) {
        return server.node.name == node.name && server.node.incarnation >= node.incarnation;
      })) {
    co_return {};
  }
  co_return make_outdated_store_error(
      ErrorCode::kUnavailable, fmt::format("the controller's record of node={} incarnation={}",
                                           node.name, node.incarnation));
}

}  // namespace

HistoryGuard::HistoryGuard(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                           Options options)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      unguarded_object_store_(object_store),
      object_store_(runtime, *this, object_store,
                    {options_.node.cluster_uuid, options_.node.store_identity_name,
                     [this] { return authorize_upload(); }, options_.data_directory}) {
  if (options_.worker_index == 0) poll_task_.spawn(poll_history());
  poll_task_.spawn(stop_on_outdated_store());
}

Task<Result<std::optional<KeyValue>>> HistoryGuard::get(std::string key) {
  const auto known = known_revisions_.find(key);
  const uint64_t known_revision = known != known_revisions_.end() ? known->second : 0;
  CO_ASSIGN_OR_RETURN(std::optional<KeyValue> entry, co_await store_.get(std::move(key)));
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  if (entry) CO_RETURN_IF_ERROR(co_await check_revision(*entry, known_revision));
  co_return entry;
}

// Routes and pointers in memory are ordered by revision, so the node has to load them again.
Task<Status> HistoryGuard::check_revision(KeyValue entry, uint64_t known_revision) {
  if (entry.revision >= known_revision) co_return {};
  CO_RETURN_IF_ERROR(co_await confirm_reads(store_, {{entry.key, entry.revision}}));
  co_return stop_node(
      {ErrorCode::kFenced,
       fmt::format("etcd has been restored or copied: key={} has revision={}, and this node has "
                   "seen revision={}; start the node again, or run `pagestore metadata recover`",
                   entry.key, entry.revision, known_revision)});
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
  std::vector<std::string> keys;
  for (const Transaction::Write& write : transaction.writes) {
    if (write.value && write.key.starts_with(kPointerPrefix)) keys.push_back(write.key);
  }
  CO_ASSIGN_OR_RETURN(const uint64_t revision, co_await store_.commit(std::move(transaction)));
  for (const std::string& key : keys)
    known_revisions_[key] = std::max(known_revisions_[key], revision);
  co_return revision;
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
       fmt::format("etcd is empty or another cluster's: it has cluster_uuid={}, and this node has "
                   "cluster_uuid={}; check --etcd, or run `pagestore metadata recover`",
                   quote_text(cluster.record.uuid), quote_text(options_.node.cluster_uuid))});
}

// An unreadable file is the fault of one log disk, like an empty or rolled-back one: the other
// voters of each log still have their positions. The cluster's backup replaces it, which follows
// every acknowledged creation and precedes every deletion. etcd is not used without either.
Task<Result<std::optional<HistoryPosition>>> HistoryGuard::load_saved_position() {
  const auto is_read_error = [](ErrorCode code) {
    return code != ErrorCode::kCorruption && code != ErrorCode::kUnsupportedFormat;
  };
  Disk& disk = runtime_.get_disk();
  const auto saved = co_await retry(
      runtime_, {20ms, 200ms, runtime_.get_time() + kPositionReadTimeout, is_read_error},
      [&] { return load_position_file(disk, options_.data_directory); });
  if (saved) co_return saved;
  if (saved.error().code == ErrorCode::kUnsupportedFormat) {
    co_return Failure(stop_node(saved.error()).error());
  }
  const Result<HistoryPosition> position = co_await replace_saved_position();
  if (position) {
    log_warning("etcd_position_replaced", {{"error", saved.error()}});
    co_return *position;
  }
  // A recovery starts a new history, and stores a missing backup only after this worker's report.
  CO_ASSIGN_OR_RETURN(const auto recovery_marker, co_await store_.get(kRecoveryKey));
  if (recovery_marker) co_return std::nullopt;
  const Error error{ErrorCode::kUnavailable,
                    fmt::format("cannot check etcd for a rollback: {}; the cluster's backup cannot "
                                "replace that file yet: {}",
                                saved.error().message, position.error().message)};
  log_warning("etcd_position_unreadable", {{"error", error}});
  co_return Failure(error);
}

// Saves and returns the position of the cluster's backup. Bypasses object_store_, whose checks
// wait for the verification that calls this.
Task<Result<HistoryPosition>> HistoryGuard::replace_saved_position() {
  CO_RETURN_IF_ERROR(
      co_await check_store_identity(unguarded_object_store_, options_.node.store_identity_name));
  CO_ASSIGN_OR_RETURN(const auto backups,
                      co_await list_backups(unguarded_object_store_, kClusterBackupPrefix));
  if (backups.empty()) {
    co_return make_error(ErrorCode::kNotFound, "{} has no object", kClusterBackupPrefix);
  }
  CO_ASSIGN_OR_RETURN(const HistoryPosition position,
                      parse_cluster_backup_name(backups.back().name));
  // A full or failing disk must not block the start. Each vote and join saves the position again.
  std::ignore =
      co_await store_position_file(runtime_.get_disk(), options_.data_directory, position);
  co_return position;
}

Task<Status> HistoryGuard::verify_history() {
  CO_RETURN_IF_ERROR(stop_status_);
  std::optional<HistoryPosition> known = position_;
  if (!known) {
    CO_ASSIGN_OR_RETURN(known, co_await load_saved_position());
  }
  // The node has registered in the current generation, unless a recovery has begun since.
  const uint64_t generation_base = get_generation_base(options_.node.incarnation);
  if (known && known->term < generation_base) known.reset();
  uint64_t term_revision = 0;
  const Result<HistoryPosition> current = co_await check_history(
      store_, known.value_or(HistoryPosition{}), "this node", &term_revision);
  if (!current) co_return stop_if_fenced(Failure(current.error()));
  // Every history contains the position of a worker that has seen no controller yet.
  if (!known || known->term == 0) CO_RETURN_IF_ERROR(co_await verify_cluster_uuid());
  if (get_generation_base(current->term) != generation_base) {
    co_return stop_if_fenced(make_error(
        ErrorCode::kFenced, "etcd was replaced during this start: term={} incarnation={}",
        current->term, options_.node.incarnation));
  }
  CO_RETURN_IF_ERROR(co_await check_revision({kTermKey, "", term_revision}, term_revision_));
  position_ = *current;
  term_revision_ = term_revision;
  co_return stop_status_;
}

Task<Status> HistoryGuard::require_backup_check() {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  ++claim_count_;
  std::ignore = backup_check_.request_execution();  // etcd may be down at the next upload.
  co_return {};
}

// position_ was read after the last claim, so etcd is needed only for a backup that is later.
Task<Status> HistoryGuard::verify_claims() {
  const uint64_t claim_count = claim_count_;
  const Status status = co_await backup_check_.request_execution();
  if (status || !stop_status_) co_return status;
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await list_backups(object_store_, kClusterBackupPrefix));
  if (objects.empty()) co_return status;
  CO_ASSIGN_OR_RETURN(const HistoryPosition saved, parse_cluster_backup_name(objects.back().name));
  if (saved.term != position_->term || saved.term_id != position_->term_id ||
      saved.transaction_count > position_->transaction_count) {
    co_return status;
  }
  checked_claim_count_ = std::max(checked_claim_count_, claim_count);
  co_return {};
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

// A copy of the store has the cluster's identity, but nothing that was written after this start.
Task<Status> HistoryGuard::verify_store_is_shared() {
  if (is_store_shared_) co_return {};
  // Only one call in each interval waits, because provisional uploads follow a failed one.
  const bool is_due = runtime_.get_time() >= next_sharing_wait_time_;
  const TimePoint deadline = runtime_.get_time() + (is_due ? kRegistrationBackupTimeout : 0s);
  Status status;
  for (Backoff backoff(runtime_, 50ms, 500ms);; co_await backoff.sleep()) {
    status = co_await check_backup_has_node(object_store_, options_.node);
    // No controller stores a backup without etcd.
    if (status || !is_transient(status.error().code) || runtime_.get_time() >= deadline ||
        !co_await verification_.request_execution()) {
      break;
    }
  }
  if (!status && is_due) {
    log_error("object_store_unconfirmed", {{"error", status.error()}});
    next_sharing_wait_time_ = runtime_.get_time() + kSharingWaitInterval;
  }
  is_store_shared_ = status.has_value();
  co_return status;
}

Task<Status> HistoryGuard::authorize_upload() {
  Status sharing_status;
  if (!is_store_shared_) sharing_status = co_await sharing_check_.request_execution();
  if (checked_claim_count_ != claim_count_) CO_RETURN_IF_ERROR(co_await verify_claims());
  co_return stop_status_ ? sharing_status : stop_status_;
}

Task<Status> HistoryGuard::write_position_file() {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await store_position_file(runtime_.get_disk(), options_.data_directory, *position_);
}

Task<> HistoryGuard::check_backup() { std::ignore = co_await backup_check_.request_execution(); }

// A copy passes the check at the registration if nothing has been uploaded since it was made.
Task<> HistoryGuard::stop_on_outdated_store() {
  while (stop_status_ && !object_store_.is_confirmed()) {
    std::ignore = stop_if_fenced(co_await object_store_.check_new_marker());
    if (options_.worker_index != 0) break;
    co_await sleep_for(runtime_, kPollInterval);
  }
}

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
