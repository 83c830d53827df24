#include "log/archive/archive_verifier.h"

#include "log/archive/archive_uploader.h"
#include "log/entry_reader.h"
#include "metadata/worker_catalog.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

using ObjectRange = Archive::ObjectRange;

// Replicas that trim an object within this time share one read-back. At 120 MB/s, every journal
// trims an entry within 13 s of its write.
constexpr Duration kReadBackValidity = 15s;
// After a failure, a worker leaves all read-backs to the leaders for this long.
constexpr Duration kDelegationDuration = 5min;
// An I/O error can end, and the journal can have the last copy of the entry.
constexpr Duration kIoErrorTimeout = 1min;
constexpr size_t kMaxBatchObjectCount = 32;

// Returns the object with `index` that extends furthest, or null.
const ObjectRange* find_covering_object(std::span<const ObjectRange> objects, uint64_t index) {
  const ObjectRange* best = nullptr;
  for (const ObjectRange& object : objects) {
    if (object.first_index > index) break;
    if (object.last_index >= (best != nullptr ? best->last_index : index)) best = &object;
  }
  return best;
}

}  // namespace

uint64_t ArchiveVerifier::get_verified_index(const Replica& replica) const {
  const auto log = logs_.find(replica.get_database_id());
  return std::max({log != logs_.end() ? log->second->verified_index : 0, replica.get_base_index(),
                   replica.get_committed_state().tail.first_index - 1});
}

std::shared_ptr<ArchiveVerifier::LogProgress> ArchiveVerifier::get_progress(
    DatabaseId database_id) {
  std::shared_ptr<LogProgress>& progress = logs_[database_id];
  if (!progress) progress = std::make_shared<LogProgress>(environment_.runtime);
  return progress;
}

Task<Status> ArchiveVerifier::verify_entries(ReplicaPtr replica, uint64_t last_index) {
  const std::shared_ptr<LogProgress> progress = get_progress(replica->get_database_id());
  // In steps, each of which the leader's worker finishes well within the request's timeout.
  for (uint64_t index = get_verified_index(*replica);
       index < std::min(last_index, replica->get_commit_index());) {
    index = replica->find_batch_end(index + 1, std::min(last_index, replica->get_commit_index()),
                                    environment_.options.get_archive_transfer_bytes());
    co_await request_read_back(*replica, index);
    if (get_verified_index(*replica) < index) break;
    index = get_verified_index(*replica);
  }
  while (true) {
    const uint64_t index = std::max(progress->verified_index, get_verified_index(*replica));
    if (index >= last_index) co_return {};
    const ReadBackArchiveRequest request{replica->get_database_id(), index + 1, last_index};
    const Result<uint64_t> new_index = co_await read_back_entries(replica, request);
    if (!new_index) {
      failure_time_ = environment_.runtime.get_time();
      co_return Failure(new_index.error());
    }
    progress->verified_index = *new_index;
  }
}

void ArchiveVerifier::request_trim(ReplicaPtr replica, LogPosition position, bool has_io_error) {
  std::shared_ptr<LogProgress> progress = get_progress(replica->get_database_id());
  const bool is_running = progress->lost_position.has_value();
  if (is_running && progress->lost_position->index <= position.index) return;
  progress->lost_position = position;
  progress->min_trim_time = environment_.runtime.get_time() + (has_io_error ? kIoErrorTimeout : 0s);
  if (is_running) return;
  environment_.tasks.spawn(trim_lost_entry(std::move(replica), std::move(progress)));
}

// After a failure, the next read of the entry requests the trim again.
Task<> ArchiveVerifier::trim_lost_entry(ReplicaPtr replica, std::shared_ptr<LogProgress> progress) {
  for (LogPosition position; position != progress->lost_position;) {
    position = progress->lost_position.value();
    co_await sleep_for(environment_.runtime,
                       progress->min_trim_time - environment_.runtime.get_time());
    if (!replica->has_entry(position) || !co_await verify_entries(replica, position.index - 1) ||
        co_await read_payload_for_peer(replica, position) || !replica->has_entry(position)) {
      continue;
    }
    // The replica can have left the log meanwhile.
    replica->trim(std::min(position.index, replica->get_archived_index()));
    replica->write_checkpoint();
  }
  progress->lost_position.reset();
}

Task<> ArchiveVerifier::request_read_back(const Replica& replica, uint64_t last_index) {
  const DatabaseRoute* route = replica.find_route();
  const LogMember* leader = route != nullptr ? route->find_log_leader() : nullptr;
  if (leader == nullptr || is_route_leader(replica)) co_return;
  const Address address = leader->location.address;
  const TimePoint now = environment_.runtime.get_time();
  absl::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  if (retry_times_.contains(address)) co_return;
  const std::shared_ptr<LogProgress> progress = get_progress(replica.get_database_id());
  const Result<uint64_t> index = co_await environment_.context.endpoint.call(
      address,
      ReadBackArchiveRequest{replica.get_database_id(), get_verified_index(replica) + 1, last_index,
                             failure_time_ > now - kDelegationDuration},
      environment_.options.request_timeout);
  if (index) {
    progress->verified_index = std::max(progress->verified_index, *index);
  } else {
    // Failed requests to one worker take at most a tenth of the cleaner's time.
    retry_times_[address] = now + 10 * (environment_.runtime.get_time() - now);
  }
}

Task<Result<uint64_t>> ArchiveVerifier::read_back_entries(ReplicaPtr replica,
                                                          ReadBackArchiveRequest request) {
  const std::shared_ptr<LogProgress> progress = get_progress(replica->get_database_id());
  const uint64_t last_index = request.last_index;
  uint64_t next_index = request.first_index;
  while (true) {
    const Semaphore::Permit permit = co_await progress->mutex.acquire();
    next_index = std::max(next_index, replica->get_committed_state().tail.first_index);
    if (next_index > last_index) co_return next_index - 1;
    std::vector<ReadBack>& read_backs = progress->recent_read_backs;
    const TimePoint min_time = environment_.runtime.get_time() - kReadBackValidity;
    std::erase_if(read_backs, [&](const ReadBack& read_back) { return read_back.time < min_time; });
    // All under one permit: another caller can hold the mutex for a round trip each time.
    const auto has_next_index = [&](const ReadBack& read_back) {
      return read_back.first_index <= next_index && next_index <= read_back.last_index;
    };
    for (auto recent = std::ranges::find_if(read_backs, has_next_index);
         recent != read_backs.end() && next_index <= last_index;
         recent = std::ranges::find_if(read_backs, has_next_index)) {
      next_index = recent->last_index + 1;
    }
    if (next_index > last_index) co_return next_index - 1;
    if (next_index <= replica->get_base_index() && !request.lacks_object_store) {
      co_return next_index - 1;
    } else if (last_index > replica->get_commit_index()) {
      co_return make_error(ErrorCode::kUnavailable, "last_index={} is above commit_index={}",
                           last_index, replica->get_commit_index());
    } else {
      CO_ASSIGN_OR_RETURN(const uint64_t index, co_await read_back_next_objects(
                                                    replica, *progress, next_index, last_index));
      next_index = index + 1;
    }
    if (next_index > last_index) co_return next_index - 1;
  }
}

void ArchiveVerifier::record_read_back(LogProgress& progress, const ObjectRange& range) const {
  progress.recent_read_backs.push_back(
      {range.first_index, range.last_index, environment_.runtime.get_time()});
}

Task<Result<uint64_t>> ArchiveVerifier::read_back_next_objects(ReplicaPtr replica,
                                                               LogProgress& progress,
                                                               uint64_t first_index,
                                                               uint64_t last_index) {
  Archive& archive = environment_.archive;
  const DatabaseId database_id = replica->get_database_id();
  std::vector<ObjectRange>& objects = progress.objects;
  const uint64_t archived_index = replica->get_archived_index();
  if (find_covering_object(objects, first_index) == nullptr) {
    CO_ASSIGN_OR_RETURN(objects, co_await archive.list_unconfirmed(database_id, first_index));
  }
  if (find_covering_object(objects, first_index) == nullptr) {
    CO_ASSIGN_OR_RETURN(objects, co_await archive.list_objects(database_id, first_index));
  }
  std::vector<ObjectRange> batch;
  std::vector<Task<Status>> reads;
  uint64_t next_index = first_index;
  while (next_index <= last_index && batch.size() < kMaxBatchObjectCount) {
    const ObjectRange* object = find_covering_object(objects, next_index);
    if (object == nullptr) break;
    reads.push_back(read_back_object(*replica, batch.emplace_back(*object)));
    next_index = object->last_index + 1;
  }
  std::erase_if(objects, [&](const ObjectRange& object) { return object.last_index < next_index; });
  objects.shrink_to_fit();
  if (batch.empty()) {
    uint64_t end_index = std::min(std::max(last_index, replica->get_archived_index()),
                                  archive.get_directory_end(first_index));
    if (!objects.empty()) end_index = std::min(end_index, objects.front().first_index - 1);
    co_return co_await restore_entries(replica, progress, {"", first_index, end_index}, first_index,
                                       archived_index, "no archive object holds them");
  }
  const std::vector<Status> statuses =
      co_await wait_for_all(environment_.runtime, std::move(reads));
  for (size_t index = 0; index < batch.size(); ++index) {
    if (const Status& status = statuses[index]; !status) {
      if (!is_damage(status.error())) co_return Failure(status.error());
      const uint64_t needed_index = index == 0 ? first_index : batch[index - 1].last_index + 1;
      co_return co_await restore_entries(replica, progress, batch[index], needed_index,
                                         archived_index, status.error().message);
    }
    record_read_back(progress, batch[index]);
  }
  co_return next_index - 1;
}

Task<Status> ArchiveVerifier::read_back_object(const Replica& replica, ObjectRange range) {
  const ByteSemaphore::Permit permit = co_await read_bytes_.acquire_bytes(
      range.byte_count != 0 ? range.byte_count : environment_.options.archive_object_bytes);
  // Two logs with the same epoch at an index agree up to there.
  const uint64_t index = std::min(range.last_index, replica.get_commit_index());
  const LogPosition position =
      index >= replica.get_base_index() ? replica.get_state(index).tail.position : LogPosition{};
  co_return co_await environment_.archive.read_back_object(replica.get_database_id(),
                                                           std::move(range), position);
}

// If the journal has all entries of a damaged object, the upload replaces it. Otherwise the new
// object overlaps it, and a scrub can still restore the rest from a peer.
Task<Result<uint64_t>> ArchiveVerifier::restore_entries(ReplicaPtr replica, LogProgress& progress,
                                                        ObjectRange damaged, uint64_t needed_index,
                                                        uint64_t archived_index,
                                                        std::string cause) {
  const DatabaseId database_id = replica->get_database_id();
  // A worker that has missed the deletion of the database must not store its entries again.
  if (const DatabaseRoute* route = replica->find_route()) {
    const auto current = co_await confirm_route(environment_.context.metadata_store, *route);
    if (!current && current.error().code == ErrorCode::kNotFound) co_return damaged.last_index;
  }
  // A release can have removed the object too.
  const uint64_t released_index = replica->get_committed_state().tail.first_index - 1;
  if (needed_index <= released_index) co_return released_index;
  uint64_t last_index = std::min(damaged.last_index, replica->get_commit_index());
  if (progress.lost_position && progress.lost_position->index > needed_index) {
    last_index = std::min(last_index, progress.lost_position->index - 1);
  }
  if (needed_index <= replica->get_base_index() || needed_index > last_index) {
    co_return make_error(ErrorCode::kUnavailable, "the journal no longer has index={}",
                         needed_index);
  }
  const uint64_t first_index = std::max(damaged.first_index, replica->get_base_index() + 1);
  // The controller also asks for unarchived entries, which another upload can have stored since.
  const bool is_finding = !damaged.name.empty() || first_index <= archived_index;
  if (damaged.name.empty()) {
    last_index =
        replica->find_batch_end(first_index, last_index, environment_.options.archive_object_bytes);
    damaged = {fmt::format("entries {} to {}", first_index, last_index), first_index, last_index};
  }
  if (is_finding) {
    environment_.findings.report_damage(FindingTarget::kArchive, database_id, damaged.name,
                                        std::move(cause));
  }
  const ObjectRange restored = environment_.archive.make_range(
      database_id, first_index, replica->get_state(last_index).tail.position);
  CO_RETURN_IF_ERROR(co_await upload_object(replica, first_index, last_index));
  CO_RETURN_IF_ERROR(co_await read_back_object(*replica, restored));
  record_read_back(progress, restored);
  if (is_finding && first_index == damaged.first_index && last_index == damaged.last_index) {
    environment_.findings.report_repair(FindingTarget::kArchive, database_id, damaged.name,
                                        "journal");
  }
  co_return last_index;
}

}  // namespace pagestore
