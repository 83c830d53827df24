#include "log/archive/archive_uploader.h"

#include <ranges>

#include "base/metrics.h"
#include "log/entry_reader.h"

namespace pagestore {
namespace {

Counter& uncached_upload_bytes = get_counter(
    "log_archive_uncached_bytes_total", "Bytes of entries that uploads have read from a journal.");

constexpr Duration kCommitPollInterval = 10ms;
// While uploads overlap, a confirmation is followed by a pause of this multiple of its duration.
constexpr int kConfirmationPauseFactor = 5;
constexpr Duration kMaxConfirmationPause = 750ms;
// An upload counts as at least this fraction of a whole object, which bounds their number.
constexpr size_t kMinUploadBytesDivisor = 64;

Future<ByteSemaphore::Permit> reserve_upload_memory(const Replica& replica, uint64_t first_index,
                                                    uint64_t last_index) {
  LogEnvironment& environment = replica.get_environment();
  return environment.upload_bytes.acquire_bytes(
      std::max<size_t>(replica.count_bytes(first_index - 1, last_index),
                       environment.options.archive_object_bytes / kMinUploadBytesDivisor));
}

// Returns the name of the object, which is not confirmed yet.
Task<Result<std::string>> store_entries(ReplicaPtr replica, uint64_t first_index,
                                        uint64_t last_index) {
  LogEnvironment& environment = replica->get_environment();
  std::vector<Buffer> payloads;
  LogPosition last_position;
  while (last_position.index < last_index) {
    if (last_index > replica->get_commit_index()) {
      co_return make_error(ErrorCode::kUnavailable, "the replica has left the log");
    }
    CO_ASSIGN_OR_RETURN(
        std::vector<StoredEntry> entries,
        co_await read_journal_entries(replica, first_index + payloads.size(), last_index));
    last_position = entries.back().summary.get_position();
    for (StoredEntry& entry : entries) {
      const LogPosition& position = entry.summary.get_position();
      if (replica->has_entry(position) &&
          replica->get_slot(position.index).cached_payload.expired()) {
        uncached_upload_bytes.Increment(static_cast<double>(entry.payload.size()));
      }
      payloads.push_back(std::move(entry.payload));
    }
    if (last_position.index < last_index) co_await yield_to_io(environment.runtime);
  }
  co_return co_await environment.archive.write_unconfirmed_object(
      replica->get_database_id(), last_position, std::move(payloads));
}

// Returns the lowest index after which at most max_remaining_bytes are committed.
uint64_t find_required_index(const Replica& replica, size_t max_remaining_bytes) {
  const uint64_t commit_index = replica.get_commit_index();
  return *std::ranges::partition_point(
      std::views::iota(std::min(replica.get_archived_index(), commit_index), commit_index),
      [&](uint64_t index) {
        return replica.count_bytes(index, commit_index) > max_remaining_bytes;
      });
}

}  // namespace

// The uploads of one replica, which all callers of archive_entries share. An upload holds memory
// only until its object is stored. The archived index then passes all such objects that have no
// gap before them with one confirmation. The pipeline ends when it is idle, or after a failure.
class ArchivePipeline {
 public:
  explicit ArchivePipeline(ReplicaPtr replica) : replica_(std::move(replica)) {}

  // Returns when index is archived, the pipeline has ended, or it has made any progress.
  static Task<Status> wait_for_progress(ReplicaPtr replica, uint64_t index) {
    std::shared_ptr<ArchivePipeline> pipeline = replica->get_archive_pipeline().lock();
    const bool is_new = pipeline == nullptr;
    if (is_new) {
      replica->get_archive_pipeline() = pipeline = std::make_shared<ArchivePipeline>(replica);
    }
    pipeline->required_index_ = std::max(pipeline->required_index_, index);
    pipeline->work_signal_.notify_all();
    Future<bool> progress = pipeline->progress_signal_.wait();
    if (is_new) replica->get_environment().tasks.spawn(run_pipeline(pipeline));
    co_await progress;
    co_return pipeline->has_ended_ ? pipeline->status_ : Status();
  }

 private:
  struct Upload {
    uint64_t last_index = 0;
    std::optional<Result<std::string>> name;  // Absent until the upload has returned.
  };

  static Task<> run_pipeline(std::shared_ptr<ArchivePipeline> pipeline) {
    co_await pipeline->start_uploads();
    pipeline->has_ended_ = true;
    pipeline->replica_->get_archive_pipeline().reset();
    pipeline->progress_signal_.notify_all();
  }

  // Returns the first and the last index of the next object, if one is due.
  [[nodiscard]] std::optional<std::pair<uint64_t, uint64_t>> find_next_range() const {
    const uint64_t commit_index = replica_->get_commit_index();
    const uint64_t index = std::max(replica_->get_archived_index(), started_index_);
    const size_t object_bytes = environment_.options.archive_object_bytes;
    if (!status_ || index >= commit_index) return std::nullopt;
    if (index >= required_index_ &&
        (!follows_commits() || replica_->count_bytes(index, commit_index) < object_bytes)) {
      return std::nullopt;
    }
    const uint64_t max_index =
        std::min(commit_index, environment_.archive.get_directory_end(index + 1));
    return std::pair(index + 1, replica_->find_batch_end(index + 1, max_index, object_bytes));
  }

  // An upload then starts as soon as its entries are committed, while they are still cached.
  [[nodiscard]] bool follows_commits() const {
    return environment_.archiving_replicas.contains(replica_.get()) &&
           !is_archived_elsewhere(*replica_);
  }

  // A replica that has left the log can return with other indexes.
  void check_responsibility() {
    const bool is_elsewhere = is_archived_elsewhere(*replica_);
    if (!std::exchange(was_archived_elsewhere_, is_elsewhere) && is_elsewhere) {
      record_failure(make_error(ErrorCode::kUnavailable,
                                "another replica now archives database_id={}",
                                replica_->get_database_id()));
    }
    if (replica_->get_commit_index() < started_index_) {
      record_failure(make_error(ErrorCode::kUnavailable, "the replica has left the log"));
    }
  }

  void record_failure(Status status) {
    if (status_) status_ = std::move(status);
  }

  Task<> start_uploads() {
    TaskGroup tasks;
    while (true) {
      check_responsibility();
      if (const auto range = find_next_range()) {
        const auto [first_index, last_index] = *range;
        is_starting_ = true;
        ByteSemaphore::Permit permit =
            co_await reserve_upload_memory(*replica_, first_index, last_index);
        is_starting_ = false;
        upload_signal_.notify_all();
        if (!status_ || first_index <= replica_->get_archived_index()) continue;
        started_index_ = last_index;
        tasks.spawn(run_upload(first_index, uploads_.emplace_back(last_index), std::move(permit)));
        if (!std::exchange(is_confirming_, true)) tasks.spawn(confirm_uploads());
      } else if (!is_confirming_) {
        co_return;
      } else if (follows_commits()) {
        co_await work_signal_.wait_until(environment_.runtime.get_time() + kCommitPollInterval);
      } else {
        co_await work_signal_.wait();
      }
    }
  }

  Task<> run_upload(uint64_t first_index, Upload& upload, ByteSemaphore::Permit /*permit*/) {
    upload.name = co_await store_entries(replica_, first_index, upload.last_index);
    if (!*upload.name) record_failure(Failure(upload.name->error()));
    upload_signal_.notify_all();
  }

  // Returns the number of leading uploads that have returned, once their confirmation is due.
  Task<size_t> wait_for_stored_uploads(TimePoint due_time) {
    while (true) {
      const size_t count =
          std::ranges::find_if(uploads_, [](const Upload& upload) { return !upload.name; }) -
          uploads_.begin();
      if (count == 0) {
        co_await upload_signal_.wait();
      } else if ((count == uploads_.size() && !is_starting_) ||
                 environment_.runtime.get_time() >= due_time) {
        co_return count;
      } else {
        co_await upload_signal_.wait_until(due_time);
      }
    }
  }

  Task<> confirm_uploads() {
    Runtime& runtime = environment_.runtime;
    for (TimePoint due_time = runtime.get_time(); !uploads_.empty();) {
      const size_t count = co_await wait_for_stored_uploads(due_time);
      std::vector<std::string> names;
      for (size_t index = 0; index < count && !has_gap_ && *uploads_[index].name; ++index) {
        names.push_back(**uploads_[index].name);
      }
      const TimePoint start_time = runtime.get_time();
      std::vector<Status> statuses;
      if (!names.empty()) {
        statuses = co_await environment_.context.object_store.confirm_uploads(std::move(names));
      }
      check_responsibility();
      for (size_t index = 0; index < count; ++index, uploads_.pop_front()) {
        if (index < statuses.size()) record_failure(statuses[index]);
        has_gap_ |= index >= statuses.size() || !statuses[index];
        if (!has_gap_) replica_->advance_archived_index(uploads_.front().last_index);
      }
      progress_signal_.notify_all();
      // An archive on the journal's disk paces the appends, and charges nothing for requests.
      if (!environment_.shares_disk_with_archive.value_or(false)) {
        due_time = runtime.get_time() +
                   std::min(kConfirmationPauseFactor * (runtime.get_time() - start_time),
                            kMaxConfirmationPause);
      }
    }
    is_confirming_ = false;
    work_signal_.notify_all();
  }

  const ReplicaPtr replica_;
  LogEnvironment& environment_ = replica_->get_environment();
  uint64_t required_index_ = 0;
  uint64_t started_index_ = 0;
  std::deque<Upload> uploads_;  // Unconfirmed, in the order of their indexes.
  Status status_;               // No upload starts after a failure.
  bool has_gap_ = false;        // An upload before uploads_ has failed.
  bool was_archived_elsewhere_ = is_archived_elsewhere(*replica_);
  bool is_starting_ = false;  // The next upload waits for memory.
  bool is_confirming_ = false;
  bool has_ended_ = false;
  Signal work_signal_{environment_.runtime};      // For start_uploads.
  Signal upload_signal_{environment_.runtime};    // For confirm_uploads.
  Signal progress_signal_{environment_.runtime};  // For the callers.
};

Task<Status> upload_object(ReplicaPtr replica, uint64_t first_index, uint64_t last_index) {
  const ByteSemaphore::Permit permit =
      co_await reserve_upload_memory(*replica, first_index, last_index);
  CO_ASSIGN_OR_RETURN(std::string name, co_await store_entries(replica, first_index, last_index));
  ObjectStore& object_store = replica->get_environment().context.object_store;
  co_return (co_await object_store.confirm_uploads({std::move(name)})).front();
}

Task<Status> archive_entries(ReplicaPtr replica, size_t max_remaining_bytes) {
  const uint64_t index = find_required_index(*replica, max_remaining_bytes);
  while (replica->get_archived_index() < index && index <= replica->get_commit_index()) {
    const Status status = co_await ArchivePipeline::wait_for_progress(replica, index);
    if (!status && replica->get_archived_index() < index) co_return status;
  }
  co_return {};
}

bool is_route_leader(const Replica& replica) {
  const DatabaseRoute* route = replica.find_route();
  return route != nullptr && route->log.is_leader(replica.get_environment().self.location);
}

bool is_archived_elsewhere(const Replica& replica) {
  const LogDelegation& delegation = replica.get_delegation();
  if (delegation.secondary_source.empty()) return false;
  if (delegation.leader_archives) return !is_route_leader(replica);
  return delegation.secondary_source != replica.get_environment().context.node.name;
}

}  // namespace pagestore
