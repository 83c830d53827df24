#include "metadata/guarded_object_store.h"

#include "base/log.h"
#include "metadata/store_identity.h"

namespace pagestore {
namespace {

// The longest pause between two advances, during which only the uploader refuses an older copy.
constexpr Duration kMarkerInterval = 500ms;
constexpr Duration kMaxMarkerRetryInterval = 1min;
// A worker advances the marker despite another's claim after this time, since that one may be down.
// On a slow store it waits for as long as this many requests take; an advance has seven.
constexpr Duration kMinClaimWait = 1s;
constexpr int kClaimWaitRequestCount = 12;
constexpr Duration kMaxClaimWait = 5s;
constexpr Duration kRequestedMarkerInterval = 1s;
constexpr size_t kMaxRemovalsPerCheck = 1000;  // One request to S3.
constexpr Duration kClaimPollInterval = 300ms;
// Uploads continue during an outage of etcd, with the last marker that is known.
constexpr Duration kMaxMarkerLoadWait = 200ms;

}  // namespace

GuardedObjectStore::GuardedObjectStore(Runtime& runtime, MetadataStore& metadata_store,
                                       ObjectStore& object_store, Options options)
    : runtime_(runtime),
      metadata_store_(metadata_store),
      object_store_(object_store),
      options_(std::move(options)) {
  if (!options_.identity_name.empty()) object_store_.require_identity(options_.identity_name);
}

Task<Status> GuardedObjectStore::load_identity() {
  if (options_.identity_name.empty()) {
    CO_ASSIGN_OR_RETURN(options_.identity_name,
                        co_await establish_store_identity(runtime_, metadata_store_, object_store_,
                                                          options_.cluster_uuid));
    object_store_.require_identity(options_.identity_name);
  }
  if (!is_series_loaded_) co_await own_series_.load_file(options_.identity_name);
  is_series_loaded_ = true;
  co_return {};
}

Task<Status> GuardedObjectStore::check_identity(bool checks_other_workers) {
  if (!is_series_loaded_) CO_RETURN_IF_ERROR(co_await identity_load_.request_execution());
  RequiredMarkers markers = markers_;
  if (!checks_other_workers) markers.worker_markers.clear();
  const uint64_t sequence = markers.cluster_marker.sequence;
  const bool skips_own_marker = !checks_other_workers && has_advanced_own_marker_;
  const WorkerMarker own_marker = skips_own_marker ? WorkerMarker{} : own_series_.get_last_marker();
  const bool is_covered = own_marker == covered_marker_ && sequence >= covering_sequence_;
  TaskGroup tasks;
  const Future<Status> own_check =
      start_task(runtime_, tasks,
                 check_worker_marker(object_store_, options_.identity_name,
                                     is_covered ? WorkerMarker{} : own_marker));
  CO_RETURN_IF_ERROR(
      co_await check_required_markers(object_store_, options_.identity_name, markers));
  const Status status = co_await own_check;
  // Other workers would continue in this copy. The next check repeats a failed transaction.
  if (!status && status.error().code == ErrorCode::kFenced) {
    std::ignore =
        co_await record_worker_marker(metadata_store_, options_.identity_name, own_marker);
  }
  CO_RETURN_IF_ERROR(status);
  checked_marker_ = markers.cluster_marker;
  is_confirmed_ |= first_sequence_ && sequence > *first_sequence_;
  co_return {};
}

// The lookups follow the marker: a copy can have replaced the store between an upload and that.
Task<Status> GuardedObjectStore::confirm_pending_uploads() {
  const PendingUploads uploads = std::exchange(pending_uploads_, {});
  has_advanced_own_marker_ = true;
  is_marker_requested_ = false;
  TaskGroup lookup_task;
  std::optional<Future<Status>> lookups;
  CO_RETURN_IF_ERROR(co_await own_series_.advance_marker([&] {
    lookups = start_task(runtime_, lookup_task, look_up_uploads(uploads));
    return verification_.request_execution();
  }));
  if (!uploads.empty()) {
    has_unmarked_upload_ = true;
    if (marker_advance_task_.get_task_count() == 0) marker_advance_task_.spawn(mark_uploads());
  }
  co_return co_await *lookups;
}

Task<Status> GuardedObjectStore::look_up_uploads(PendingUploads uploads) {
  std::vector<std::string> names;
  for (const auto& upload : uploads) names.push_back(upload->name);
  const std::vector<Status> statuses = co_await object_store_.confirm_uploads(std::move(names));
  for (size_t index = 0; index < uploads.size(); ++index) uploads[index]->status = statuses[index];
  co_return {};
}

Task<std::vector<Status>> GuardedObjectStore::confirm_uploads(std::vector<std::string> names) {
  PendingUploads uploads;
  for (std::string& name : names) {
    const Failure failure = make_error(ErrorCode::kUnavailable, "object={} is unconfirmed", name);
    uploads.push_back(std::make_shared<PendingUpload>(std::move(name), failure));
    pending_uploads_.push_back(uploads.back());
  }
  const Status marker_status = co_await confirmation_.request_execution();
  std::vector<Status> statuses;
  for (const auto& upload : uploads) {
    if (!upload->status) upload->status.error().code = ErrorCode::kUnavailable;
    statuses.push_back(marker_status ? upload->status : marker_status);
  }
  co_return statuses;
}

void GuardedObjectStore::request_own_marker() {
  is_marker_requested_ = true;
  if (requested_marker_task_.get_task_count() == 0) {
    requested_marker_task_.spawn(write_requested_markers());
  }
}

// The marker of an upload serves too. The next request repeats a failed attempt.
Task<> GuardedObjectStore::write_requested_markers() {
  while (std::exchange(is_marker_requested_, false)) {
    if (co_await options_.authorize_upload() && co_await verification_.request_execution()) {
      std::ignore = co_await confirmation_.request_execution();
    }
    co_await sleep_for(runtime_, kRequestedMarkerInterval);
  }
}

Task<> GuardedObjectStore::load_marker() {
  if (Result<RequiredMarkers> markers = co_await load_required_markers(metadata_store_)) {
    markers_ = std::move(*markers);
    first_sequence_ = first_sequence_.value_or(markers_.cluster_marker.sequence);
  }
  marker_signal_.notify_all();
}

Task<> GuardedObjectStore::refresh_marker() {
  if (marker_load_task_.get_task_count() == 0) {
    marker_load_deadline_ = runtime_.get_time() + kMaxMarkerLoadWait;
    marker_load_task_.spawn(load_marker());
  }
  if (marker_load_task_.get_task_count() != 0) {
    co_await marker_signal_.wait_until(marker_load_deadline_);
  }
}

Task<Status> GuardedObjectStore::check_new_marker() {
  co_await refresh_marker();
  if (markers_.cluster_marker == checked_marker_) co_return {};
  co_return co_await check_identity(/*checks_other_workers=*/false);
}

// The jitter separates workers whose transactions have conflicted.
Task<> GuardedObjectStore::sleep_with_jitter(Duration interval) {
  co_await sleep_for(runtime_, interval - Duration(runtime_.get_random() % (interval / 2).count()));
}

Task<Status> GuardedObjectStore::advance_cluster_marker() {
  const WorkerMarker own_marker = own_series_.get_last_marker();
  CO_ASSIGN_OR_RETURN(const StoreMarker marker,
                      co_await advance_store_marker(runtime_, metadata_store_, object_store_,
                                                    options_.identity_name, own_marker));
  covered_marker_ = own_marker;
  covering_sequence_ = marker.sequence;
  co_return {};
}

// Returns when etcd has a marker that was written after this worker's uploads so far, to their
// store. The result is true if this worker has written it.
//
// An advance reads its predecessor from etcd before it writes its marker. So the first marker that
// etcd gets after this call has begun may predate an upload, but the second does not.
Task<Result<bool>> GuardedObjectStore::await_covering_marker() {
  const WorkerMarker own_marker = own_series_.get_last_marker();
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  CO_ASSIGN_OR_RETURN(RequiredMarkers markers, co_await load_required_markers(metadata_store_));
  const Duration claim_wait =
      std::clamp(kClaimWaitRequestCount * check_duration_, kMinClaimWait, kMaxClaimWait);
  TimePoint claim_deadline = runtime_.get_time() + claim_wait;
  std::optional<StoreMarker> foreign_claim;
  for (int change_count = 0; change_count < 2;) {
    const StoreMarker recorded = markers.cluster_marker;
    if (recorded == claimed_marker_ || runtime_.get_time() >= claim_deadline ||
        (recorded != foreign_claim && co_await claim_marker_advance(metadata_store_, recorded))) {
      claimed_marker_ = recorded;
      const Status status = co_await advance_cluster_marker();
      if (status) co_return true;
      if (status.error().code != ErrorCode::kConflict) co_return Failure(status.error());
      co_await sleep_with_jitter(kMarkerInterval);
      // An outdated copy causes a conflict too.
      CO_RETURN_IF_ERROR(co_await verification_.request_execution());
    } else {
      foreign_claim = recorded;
      co_await sleep_with_jitter(kClaimPollInterval);
    }
    CO_ASSIGN_OR_RETURN(markers, co_await load_required_markers(metadata_store_));
    if (markers.cluster_marker.sequence > recorded.sequence) {
      ++change_count;
      claim_deadline = runtime_.get_time() + claim_wait;
    }
  }
  // In the order of advance_store_marker, which detects any single replacement of the store.
  const std::string& identity_name = options_.identity_name;
  // own_marker may have been removed meanwhile, and the lookup of a missing one takes listings.
  Status status =
      co_await check_worker_marker(object_store_, identity_name, own_series_.get_last_marker());
  if (status) status = co_await check_required_markers(object_store_, identity_name, markers);
  if (!status) {
    std::ignore = co_await verification_.request_execution();  // Records a missing own marker.
    co_return Failure(status.error());
  }
  covered_marker_ = own_marker;
  covering_sequence_ = markers.cluster_marker.sequence;
  co_return false;
}

Task<> GuardedObjectStore::mark_uploads() {
  Duration interval = kMarkerInterval;
  while (std::exchange(has_unmarked_upload_, false)) {
    const Result<bool> has_advanced = co_await await_covering_marker();
    has_unmarked_upload_ |= !has_advanced.has_value();
    interval = has_advanced.has_value() ? kMarkerInterval
                                        : std::min(2 * interval, kMaxMarkerRetryInterval);
    if (has_advanced.value_or(true)) co_await sleep_with_jitter(interval);
  }
}

Task<Status> GuardedObjectStore::verify_identity() {
  co_await refresh_marker();
  const TimePoint start_time = runtime_.get_time();
  const Status status = co_await check_identity(/*checks_other_workers=*/true);
  if (status) {
    is_refused_ = false;
    // A single slow request says nothing about the next ones.
    check_duration_ = std::min(runtime_.get_time() - start_time, 2 * check_duration_ + 100ms);
  }
  if (status || is_transient(status.error().code)) co_return status;
  if (!std::exchange(is_refused_, true)) {
    log_error("object_store_refused", {{"error", status.error().message}});
  }
  co_return Failure(Error{ErrorCode::kUnavailable, status.error().message});
}

Task<Status> GuardedObjectStore::put_unconfirmed(std::string name, UploadSource source) {
  CO_RETURN_IF_ERROR(co_await options_.authorize_upload());
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await object_store_.put_unconfirmed(std::move(name), std::move(source));
}

Task<Status> GuardedObjectStore::put_and_confirm(std::string name, UploadSource source) {
  CO_RETURN_IF_ERROR(co_await put_unconfirmed(name, std::move(source)));
  co_return (co_await confirm_uploads({std::move(name)})).front();
}

template <typename T>
Task<Result<T>> GuardedObjectStore::guard_read(Task<Result<T>> read) {
  // Another store can have an object of the same name.
  if (is_refused_) CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  Result<T> result = co_await read;
  if (!result && result.error().code == ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  }
  co_return result;
}

Task<Status> GuardedObjectStore::put(std::string name, Buffer content) {
  return put_and_confirm(std::move(name), {.content = std::move(content)});
}

Task<Status> GuardedObjectStore::put_file(std::string name, std::string path) {
  return put_and_confirm(std::move(name), {.path = std::move(path)});
}

Task<Status> GuardedObjectStore::link_file(std::string name, std::string path) {
  return put_and_confirm(std::move(name), {.path = std::move(path), .may_link = true});
}

Task<Status> GuardedObjectStore::put_provisional_file(std::string name, std::string path,
                                                      bool may_link) {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await object_store_.put_provisional_file(std::move(name), std::move(path), may_link);
}

Task<Status> GuardedObjectStore::remove(std::string name) {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await object_store_.remove(std::move(name));
}

// A store that is replaced during the call loses at most the objects of one check.
Task<Status> GuardedObjectStore::remove_objects(std::vector<std::string> names) {
  for (auto first = names.begin(); first != names.end();) {
    const auto end = first + std::min<ptrdiff_t>(kMaxRemovalsPerCheck, names.end() - first);
    CO_RETURN_IF_ERROR(co_await verification_.request_execution());
    CO_RETURN_IF_ERROR(co_await object_store_.remove_objects({std::exchange(first, end), end}));
  }
  co_return {};
}

Task<Status> GuardedObjectStore::remove_partial_uploads(std::string prefix) {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await object_store_.remove_partial_uploads(std::move(prefix));
}

Task<Result<Buffer>> GuardedObjectStore::get(std::string name, IoClass io_class,
                                             size_t expected_bytes) {
  return guard_read(object_store_.get(std::move(name), io_class, expected_bytes));
}

Task<Result<Buffer>> GuardedObjectStore::get_range(std::string name, uint64_t offset,
                                                   size_t byte_count, IoClass io_class) {
  return guard_read(object_store_.get_range(std::move(name), offset, byte_count, io_class));
}

Task<Result<std::shared_ptr<File>>> GuardedObjectStore::open_object(std::string name,
                                                                    bool is_direct) {
  return guard_read(object_store_.open_object(std::move(name), is_direct));
}

Task<Result<std::vector<ObjectInfo>>> GuardedObjectStore::list(std::string prefix) {
  return guard_listing(object_store_.list(std::move(prefix)));
}

Task<Result<std::vector<ObjectInfo>>> GuardedObjectStore::list_unconfirmed(std::string prefix) {
  return guard_listing(object_store_.list_unconfirmed(std::move(prefix)));
}

Task<Result<std::vector<ObjectInfo>>> GuardedObjectStore::guard_listing(
    Task<Result<std::vector<ObjectInfo>>> listing) {
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await listing);
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return objects;
}

}  // namespace pagestore
