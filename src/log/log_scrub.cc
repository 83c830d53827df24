#include "log/log_scrub.h"

#include "base/log.h"
#include "log/entry_reader.h"
#include "protocol/shard_messages.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kCleaningTimeout = 60s;
constexpr Duration kCleaningPollInterval = 20ms;
constexpr Duration kFlushTimeout = 10s;
constexpr size_t kMaxConcurrentFlushCount = 64;

class ArchiveScrub {
 public:
  ArchiveScrub(ReplicaPtr replica, ScrubPacer& pacer)
      : replica_(std::move(replica)), environment_(replica_->get_environment()), pacer_(pacer) {}

  Task<Status> run() {
    const uint64_t archived_index = replica_->get_archived_index();
    // A follower can have archived entries that the leader does not know to be archived.
    co_await pacer_.wait_for_budget(0);
    CO_ASSIGN_OR_RETURN(const std::vector<Archive::ObjectRange> objects,
                        co_await environment_.archive.list_objects(database_id_, std::nullopt));
    uint64_t next_index = 1;  // The first that no object so far covers.
    for (const Archive::ObjectRange& object : objects) {
      co_await fill_gap(next_index, std::min(object.first_index - 1, archived_index));
      next_index = std::max(next_index, object.last_index + 1);
      if (object.last_index < get_first_index()) continue;
      const Status status =
          co_await environment_.archive.verify_object(database_id_, object, pacer_);
      if (status) continue;
      if (status.error().code == ErrorCode::kUnsupportedFormat) {
        environment_.findings.report_damage(FindingTarget::kArchive, database_id_, object.name,
                                            to_string(status.error()));
        continue;
      }
      if (!is_damage(status.error())) co_return status;
      co_await restore_entries(object.first_index, object.last_index, object.name,
                               status.error().message);
    }
    co_await fill_gap(next_index, archived_index);
    co_return {};
  }

 private:
  [[nodiscard]] uint64_t get_first_index() const {
    return replica_->get_committed_state().tail.first_index;
  }

  Task<> fill_gap(uint64_t first_index, uint64_t last_index) {
    first_index = std::max(first_index, get_first_index());
    while (first_index <= last_index) {
      const uint64_t end_index =
          std::min(last_index, environment_.archive.get_directory_end(first_index));
      co_await restore_entries(first_index, end_index, "", "no archive object holds them");
      first_index = end_index + 1;
    }
  }

  // Returns at least one entry, from the journal or the archive of this replica or of a peer.
  Task<Result<std::vector<LogEntry>>> read_entries(uint64_t first_index) {
    const ReadLogRequest request{database_id_, first_index, ScrubPacer::kStepBytes,
                                 /*skips_peers=*/true};
    std::vector<LogEntry> entries;
    const auto local = co_await read_committed_entries(replica_, first_index, request.max_bytes);
    for (const LogEntryPtr& entry : local.value_or(std::vector<LogEntryPtr>())) {
      entries.push_back(*entry);
    }
    for (const LogMember& peer : get_peers(*replica_)) {
      if (!entries.empty()) break;
      auto response = co_await environment_.context.endpoint.call(
          peer.location.address, request, environment_.get_peer_timeout(request.max_bytes));
      if (response) entries = std::move(*response);
    }
    if (!entries.empty()) co_return entries;
    co_return make_error(ErrorCode::kCorruption, "no journal or object has the entry at index={}",
                         first_index);
  }

  // A name determines its content, so the same entries may be written under the same name.
  Task<Status> write_entries(uint64_t first_index, uint64_t last_index, bool may_split) {
    std::vector<Buffer> payloads;
    size_t byte_count = 0;
    for (uint64_t index = first_index; index <= last_index;) {
      CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries, co_await read_entries(index));
      entries.resize(std::min<uint64_t>(entries.size(), last_index - index + 1));
      index += entries.size();
      for (const LogEntry& entry : entries)
        byte_count += payloads.emplace_back(encode_tagged(entry)).size();
      if (index <= last_index &&
          !(may_split && byte_count >= environment_.options.archive_object_bytes)) {
        continue;
      }
      if (replica_->find_route() == nullptr || last_index < get_first_index()) break;
      CO_RETURN_IF_ERROR(co_await environment_.archive.write_object(
          database_id_, entries.back().position, std::exchange(payloads, {})));
      byte_count = 0;
    }
    co_return {};
  }

  // A primary's memory can have the last copy of entries that the archive has lost.
  Task<> flush_shards() {
    const DatabaseRoute route = replica_->decode_full_route().value_or(DatabaseRoute{});
    std::ignore = co_await run_concurrently(
        environment_.runtime, route.shards.size(), kMaxConcurrentFlushCount,
        [&](size_t index) { return flush_shard(route.shards[index]); });
  }

  // Returns no error, so that the other shards still flush.
  Task<Status> flush_shard(const ShardPlacement& shard) {
    if (shard.replicas.empty()) co_return {};
    const Result<ManifestPointer> pointer = co_await environment_.context.endpoint.call(
        shard.replicas.front().address, FlushShardRequest{database_id_, shard.shard_id},
        kFlushTimeout);
    if (!pointer) {
      log_warning("scrub_flush_failed", {{"database_id", database_id_},
                                         {"shard_id", shard.shard_id},
                                         {"error", pointer.error()}});
    }
    co_return {};
  }

  // object_name is the damaged object, or empty if none holds the entries.
  Task<> restore_entries(uint64_t first_index, uint64_t last_index, std::string object_name,
                         std::string cause) {
    const bool is_gap = object_name.empty();
    const std::string name =
        is_gap ? fmt::format("entries {} to {}", first_index, last_index) : object_name;
    const uint64_t retained_index = std::max(first_index, get_first_index());
    Status status = co_await write_entries(retained_index, last_index, is_gap);
    // An object that is released during the scrub is not a finding.
    if (replica_->find_route() == nullptr || last_index < get_first_index()) co_return;
    if (status && !is_gap && retained_index > first_index) {
      status = co_await environment_.context.object_store.remove(name);
    }
    if (!status) cause += "; " + status.error().message;
    environment_.findings.report_damage(FindingTarget::kArchive, database_id_, name, cause);
    if (!status) {
      if (!std::exchange(has_requested_flushes_, true)) co_await flush_shards();
      co_return;
    }
    environment_.findings.report_repair(FindingTarget::kArchive, database_id_, name, "journal");
  }

  ReplicaPtr replica_;
  LogEnvironment& environment_;
  const DatabaseId database_id_ = replica_->get_database_id();
  ScrubPacer& pacer_;
  bool has_requested_flushes_ = false;
};

// The cleaner moves the entries out of a damaged segment, and takes the unreadable ones from peers.
Task<Status> scrub_journal(LogEnvironment& environment, ScrubPacer& pacer) {
  Journal& journal = environment.journal;
  Status first_failure;
  for (const uint64_t sequence : journal.get_live_sequences()) {
    const Status status = co_await journal.verify_segment(sequence, pacer);
    if (status) continue;
    if (!is_damage(status.error())) {
      if (first_failure) first_failure = status;
      continue;
    }
    journal.retire_segment(sequence);
    environment.findings.report_damage(FindingTarget::kJournal, DatabaseId::kNone,
                                       format_segment_name(sequence), status.error().message);
  }
  const TimePoint deadline = environment.runtime.get_time() + kCleaningTimeout;
  while (journal.has_retired_segment() && environment.runtime.get_time() < deadline) {
    co_await sleep_for(environment.runtime, kCleaningPollInterval);
  }
  co_return first_failure;
}

}  // namespace

Task<Status> LogScrub::run_pass(uint64_t pass_number, DatabaseId database_id, ScrubPacer& pacer) {
  absl::erase_if(pass_numbers_,
                 [this](const auto& entry) { return !table_.find_stored_replica(entry.first); });
  Status first_failure;
  const std::vector<DatabaseId> ids =
      database_id == DatabaseId::kNone ? table_.get_database_ids() : std::vector{database_id};
  for (const DatabaseId id : ids) {
    co_await yield_to_io(environment_.runtime);
    const ReplicaPtr replica = table_.find_member_replica(id);
    if (!replica || !table_.find_leader(id)) continue;
    ArchiveScrub scrub(replica, pacer);
    const Status status = co_await scrub.run();
    pass_numbers_[id] = std::max(pass_numbers_[id], pass_number);
    if (first_failure) first_failure = status;
  }
  const Status status = co_await scrub_journal(environment_, pacer);
  co_return first_failure ? status : first_failure;
}

std::vector<DatabaseId> LogScrub::list_skipped_databases(
    const ListSkippedDatabasesRequest& request) const {
  std::vector<DatabaseId> database_ids;
  for (const ListSkippedDatabasesRequest::Shard& log : request.shards) {
    const auto entry = pass_numbers_.find(log.database_id);
    if (entry == pass_numbers_.end() || entry->second < request.first_pass_number) {
      database_ids.push_back(log.database_id);
    }
  }
  return database_ids;
}

}  // namespace pagestore
