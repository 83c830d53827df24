#include "log/entry_reader.h"

#include "base/log.h"
#include "base/metrics.h"
#include "log/legacy_hint_logging.h"

namespace pagestore {
namespace {

Counter& repairs =
    get_counter("log_repaired_entries_total", "Unreadable journal entries that were replaced.");

constexpr size_t kMaxReadEntryCount = 1024;
constexpr size_t kMaxReadBytes = 16 * kMiB;

// copy can come from the archive, also through a peer, and then lacks the journal's compression.
Task<std::optional<Buffer>> verify_copy(LogEnvironment& environment, Result<Buffer> copy,
                                        uint32_t expected_crc) {
  if (!copy) co_return std::nullopt;
  auto verify = [payload = *copy, expected_crc] {
    return reproduce_payload(payload, expected_crc);
  };
  if (copy->size() <= environment.options.max_inline_bytes) co_return verify();
  co_return co_await run_offloaded(environment.runtime, std::move(verify));
}

struct LocalEntries {
  std::vector<StoredEntry> entries;  // A payload that is unreadable or fails its checksum is empty.
  bool has_io_error = false;
};

// Empties each payload that fails its CRC.
Task<std::vector<StoredEntry>> verify_entries(LogEnvironment& environment,
                                              std::vector<StoredEntry> entries) {
  size_t byte_count = 0;
  for (const StoredEntry& entry : entries) byte_count += entry.payload.size();
  auto verify = [entries = std::move(entries)]() mutable {
    for (StoredEntry& entry : entries) {
      if (compute_crc32c(entry.payload) != entry.summary.payload_crc) entry.payload = {};
    }
    return std::move(entries);
  };
  if (byte_count <= environment.options.max_inline_bytes) co_return verify();
  co_return co_await run_offloaded(environment.runtime, std::move(verify));
}

Task<LocalEntries> read_local_entries(Replica& replica, uint64_t first_index, uint64_t last_index) {
  LogEnvironment& environment = replica.get_environment();
  std::vector<StoredEntry> entries;
  std::vector<JournalLocation> locations;
  std::vector<bool> cached_flags;
  for (uint64_t index = first_index; index <= last_index; ++index) {
    const EntrySlot slot = replica.get_slot(index);
    const auto payload = slot.cached_payload.lock();
    entries.push_back({replica.get_summary(index), payload ? *payload : Buffer()});
    cached_flags.push_back(payload != nullptr);
    if (!payload) locations.push_back(slot.location);
  }
  const auto payloads = co_await environment.journal.read_payloads(std::move(locations));
  for (size_t index = 0, read_index = 0; index < entries.size(); ++index) {
    if (!cached_flags[index]) entries[index].payload = payloads[read_index++].value_or(Buffer());
  }
  entries = co_await verify_entries(environment, std::move(entries));
  for (size_t index = 0; index < entries.size(); ++index) {
    const LogPosition& position = entries[index].summary.get_position();
    const bool is_intact = !entries[index].payload.empty();
    if (is_intact && !cached_flags[index]) replica.record_read_success(position);
    // The next read takes the entry from the journal.
    if (!is_intact && cached_flags[index]) replica.drop_corrupt_payload(position);
  }
  co_return {std::move(entries), std::ranges::any_of(payloads, [](const Result<Buffer>& bytes) {
               return !bytes && bytes.error().code == ErrorCode::kIoError;
             })};
}

Task<Result<Buffer>> read_archived_payload(Replica& replica, LogPosition position) {
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> payloads,
                      co_await replica.get_environment().archive.read_payloads(
                          replica.get_database_id(), position.index, 1));
  CO_ASSIGN_OR_RETURN(const LogEntryPtr entry, decode_entry(payloads.front()));
  if (entry->position == position) co_return payloads.front();
  co_return make_error(ErrorCode::kNotFound, "the log has position={} in place of position={}",
                       entry->position, position);
}

// Returns kNotFound if every peer has said that its log lacks the entry. Sets
// archive_lacks_entry if the object store has answered without an intact copy.
Task<Result<Buffer>> fetch_payload(Replica& replica, EntrySummary summary, size_t byte_count,
                                   bool& archive_lacks_entry) {
  LogEnvironment& environment = replica.get_environment();
  const FetchPayloadRequest request{replica.get_database_id(), summary.get_position()};
  const std::vector<LogMember> peers = get_peers(replica);
  bool is_absent = !peers.empty();
  for (const LogMember& peer : peers) {
    const Result<Buffer> payload = co_await environment.context.endpoint.call(
        peer.location.address, request, environment.get_peer_timeout(byte_count));
    if (const auto copy = co_await verify_copy(environment, payload, summary.payload_crc)) {
      co_return *copy;
    }
    is_absent = is_absent && !payload && payload.error().code == ErrorCode::kNotFound;
  }
  const Result<Buffer> payload = co_await read_archived_payload(replica, request.position);
  if (const auto copy = co_await verify_copy(environment, payload, summary.payload_crc)) {
    co_return *copy;
  }
  archive_lacks_entry = payload || is_damage(payload.error());
  co_return make_error(is_absent ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                       "no readable copy of database_id={} position={}", request.database_id,
                       request.position);
}

Task<Result<Buffer>> repair_entry(Replica& replica, EntrySummary summary) {
  const LogPosition position = summary.get_position();
  if (!replica.has_entry(position)) {
    co_return make_error(ErrorCode::kUnavailable, "position={} left the journal during the read",
                         position);
  }
  // The first read may have failed only because the entry moved, or for a transient cause.
  const size_t byte_count = replica.get_slot(position.index).payload_bytes;
  const auto [entries, has_io_error] =
      co_await read_local_entries(replica, position.index, position.index);
  if (!entries.front().payload.empty()) co_return entries.front().payload;

  bool archive_lacks_entry = false;
  const Result<Buffer> payload =
      co_await fetch_payload(replica, summary, byte_count, archive_lacks_entry);
  if (payload) {
    replica.get_environment().findings.report_repaired_damage(
        FindingTarget::kJournal, replica.get_database_id(), to_string(position),
        "the entry is unreadable", "replica");
    repairs.Increment();
    replica.rewrite_entry(position, *payload);
    co_return payload;
  }
  log_error("journal_entry_unreadable", {{"error", payload.error().message}});
  if (replica.has_entry(position)) {
    if (position.index <= replica.get_archived_index()) {
      // Without the entry, a follower that needs it gets a snapshot.
      if (position.index < replica.get_committed_state().tail.first_index) {
        replica.trim(position.index);
        replica.write_checkpoint();
      } else if (archive_lacks_entry) {
        replica.get_environment().on_lost_entry(replica.get_database_id(), position, has_io_error);
      }
    } else if (payload.error().code == ErrorCode::kNotFound &&
               position.index > replica.get_commit_index()) {
      // An I/O error may end, and dropping makes the replica count as a lost disk for good.
      if (has_io_error) {
        replica.record_read_error(position);
      } else {
        replica.drop_unreadable_suffix(position.index);
      }
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "{}", payload.error().message);
}

bool is_in_recent_segment(const Replica& replica, uint64_t first_index) {
  const LogEnvironment& environment = replica.get_environment();
  const LogOptions& options = environment.options;
  const EntrySlot slot = replica.get_slot(first_index);
  const uint64_t recent_segment_count = options.retained_journal_bytes / 4 / options.segment_bytes;
  return !slot.is_copy && !slot.location.empty() &&
         slot.location.front().segment_sequence + recent_segment_count >=
             environment.journal.get_last_sequence();
}

Semaphore& select_catch_up_permits(const Replica& replica, uint64_t first_index) {
  LogEnvironment& environment = replica.get_environment();
  return is_in_recent_segment(replica, first_index) ? environment.recent_catch_up_permits
                                                    : environment.catch_up_permits;
}

Task<Result<std::vector<Buffer>>> read_committed_payloads(ReplicaPtr replica, uint64_t first_index,
                                                          size_t max_bytes) {
  std::optional<Semaphore::Permit> permit;
  if (first_index > replica->get_base_index() &&
      replica->get_slot(first_index).cached_payload.expired()) {
    permit.emplace(co_await select_catch_up_permits(*replica, first_index).acquire());
    if (first_index > replica->get_commit_index()) {
      co_return make_error(ErrorCode::kUnavailable, "the replica has left the log");
    }
  }
  if (first_index > replica->get_base_index()) {
    const uint64_t last_index =
        replica->find_batch_end(first_index, replica->get_commit_index(), max_bytes);
    auto entries = co_await read_journal_entries(replica, first_index, last_index);
    if (entries) {
      std::vector<Buffer> payloads;
      for (StoredEntry& entry : *entries) payloads.push_back(std::move(entry.payload));
      co_return payloads;
    }
    if (first_index > replica->get_base_index()) co_return Failure(std::move(entries.error()));
  }
  permit.reset();
  permit.emplace(co_await replica->get_environment().archive_read_permits.acquire());
  co_return co_await replica->get_environment().archive.scan_payloads(
      replica->get_database_id(), first_index, max_bytes, replica->get_base_index());
}

// Stops after kMaxReadBytes, which compressed payloads can exceed.
Result<std::vector<LogEntryPtr>> decode_entries(const std::vector<Buffer>& payloads) {
  std::vector<LogEntryPtr> entries;
  for (size_t byte_count = 0; entries.size() < payloads.size() && byte_count < kMaxReadBytes;) {
    ASSIGN_OR_RETURN(LogEntryPtr entry, decode_entry(payloads[entries.size()]));
    if (const auto* append = std::get_if<AppendEntry>(&entry->body)) {
      byte_count += count_content_bytes(append->content);
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

Status check_not_released(const Replica& replica, uint64_t index) {
  const uint64_t first_index = replica.get_committed_state().tail.first_index;
  if (index >= first_index) return {};
  return make_error(ErrorCode::kLsnTooOld, "index={} is below first_index={} of database_id={}",
                    index, first_index, replica.get_database_id());
}

}  // namespace

std::vector<LogMember> get_peers(const Replica& replica) {
  std::vector<LogMember> peers;
  const DatabaseRoute* route = replica.find_route();
  if (route == nullptr) return peers;
  for (const auto* members : {&route->log.members, &route->log.leaving_members}) {
    for (const LogMember& member : *members) {
      if (!member.is_disk_lost && !is_same_member(member, replica.get_environment().self)) {
        peers.push_back(member);
      }
    }
  }
  return peers;
}

std::vector<StoredEntry> get_cached_entries(const Replica& replica, uint64_t first_index,
                                            uint64_t last_index) {
  std::vector<StoredEntry> entries;
  for (uint64_t index = first_index; index <= last_index && entries.size() < kMaxReadEntryCount;
       ++index) {
    Buffer payload = replica.get_cached_payload(index);
    if (payload.empty()) break;
    entries.push_back({replica.get_summary(index), std::move(payload)});
  }
  return entries;
}

Task<Result<std::vector<StoredEntry>>> read_journal_entries(ReplicaPtr replica,
                                                            uint64_t first_index,
                                                            uint64_t last_index) {
  if (first_index <= replica->get_base_index() || last_index > replica->get_last_index()) {
    co_return make_error(ErrorCode::kUnavailable, "indexes {} to {} are not in the journal",
                         first_index, last_index);
  }
  last_index = std::min(last_index, first_index + kMaxReadEntryCount - 1);
  std::vector<StoredEntry> entries =
      (co_await read_local_entries(*replica, first_index, last_index)).entries;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!entries[index].payload.empty()) continue;
    const Result<Buffer> payload = co_await repair_entry(*replica, entries[index].summary);
    if (payload) {
      entries[index].payload = *payload;
    } else if (index > 0) {
      entries.resize(index);
    } else {
      co_return Failure(payload.error());
    }
  }
  co_return entries;
}

namespace {

Task<Result<std::vector<LogEntryPtr>>> read_stored_entries(ReplicaPtr replica, uint64_t first_index,
                                                           size_t max_bytes) {
  CO_RETURN_IF_ERROR(check_not_released(*replica, first_index));
  const uint64_t commit_index = replica->get_commit_index();
  if (first_index > commit_index) co_return std::vector<LogEntryPtr>();
  auto payloads =
      co_await read_committed_payloads(replica, first_index, std::min(max_bytes, kMaxReadBytes));
  if (!payloads) {
    CO_RETURN_IF_ERROR(check_not_released(*replica, first_index));
    if (payloads.error().code != ErrorCode::kNotFound) co_return Failure(payloads.error());
    // This replica may not know of a release yet.
    co_return make_error(ErrorCode::kUnavailable, "{}", payloads.error().message);
  }
  payloads->resize(
      std::min({payloads->size(), commit_index + 1 - first_index, kMaxReadEntryCount}));
  size_t compressed_bytes = 0;
  for (const Buffer& payload : *payloads) {
    if (is_compressed_payload(payload)) compressed_bytes += payload.size();
  }
  LogEnvironment& environment = replica->get_environment();
  if (compressed_bytes <= environment.options.max_inline_bytes) co_return decode_entries(*payloads);
  co_return co_await run_offloaded(
      environment.runtime, [payloads = std::move(*payloads)] { return decode_entries(payloads); });
}

// Returns a cursor whose hint logging is that after entry.
Task<Result<postgres::WalCursor>> find_end_cursor(ReplicaPtr replica, LogEntryPtr entry) {
  const uint64_t index = entry->position.index;
  if (index >= replica->get_base_index() && index <= replica->get_commit_index()) {
    co_return replica->get_state(index).tail.cursor;
  }
  if (!may_need_legacy_hint_logging(*entry) ||
      !co_await run_offloaded(replica->get_environment().runtime,
                              [entry] { return enables_wal_log_hints(*entry); })) {
    co_return entry->start_cursor;
  }
  CO_ASSIGN_OR_RETURN(const auto next_entries, co_await read_stored_entries(replica, index + 1, 1));
  if (!next_entries.empty()) co_return next_entries.front()->start_cursor;
  co_return make_error(ErrorCode::kUnavailable, "the replica has left the log");
}

}  // namespace

Task<Result<std::vector<LogEntryPtr>>> read_committed_entries(ReplicaPtr replica,
                                                              uint64_t first_index,
                                                              size_t max_bytes) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await read_stored_entries(replica, first_index, max_bytes));
  if (entries.empty()) co_return entries;
  CO_ASSIGN_OR_RETURN(const auto end_cursor, co_await find_end_cursor(replica, entries.back()));
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index] = apply_legacy_hint_logging(
        std::move(entries[index]),
        index + 1 < entries.size() ? entries[index + 1]->start_cursor : end_cursor);
  }
  co_return entries;
}

LogReadEstimate estimate_committed_read(const Replica& replica, uint64_t first_index,
                                        size_t max_bytes) {
  constexpr size_t kAssumedEntryBytes = kMiB;  // Only the archive knows the sizes of its entries.
  max_bytes = std::min(max_bytes, kMaxReadBytes);
  if (first_index <= replica.get_base_index())
    return {LogReadClass::kArchived, max_bytes + kAssumedEntryBytes};
  if (first_index > replica.get_commit_index()) return {};
  const uint64_t last_index =
      replica.find_batch_end(first_index, replica.get_commit_index(), max_bytes);
  const bool is_recent = is_in_recent_segment(replica, first_index) ||
                         !replica.get_slot(first_index).cached_payload.expired();
  return {is_recent ? LogReadClass::kRecent : LogReadClass::kOld,
          replica.count_bytes(first_index - 1, last_index)};
}

Task<Result<Buffer>> read_payload_for_peer(ReplicaPtr replica, LogPosition position) {
  if (position.index <= replica->get_base_index()) {
    co_return co_await read_archived_payload(*replica, position);
  }
  if (!replica->has_entry(position)) {
    co_return make_error(ErrorCode::kNotFound, "the log lacks position={}", position);
  }
  // The second read is for a payload that was corrupt in the cache.
  for (int attempt = 0; attempt < 2 && replica->has_entry(position); ++attempt) {
    const auto [entries, has_io_error] =
        co_await read_local_entries(*replica, position.index, position.index);
    if (!entries.front().payload.empty()) co_return entries.front().payload;
  }
  co_return make_error(ErrorCode::kCorruption, "the entry at position={} is unreadable", position);
}

}  // namespace pagestore
