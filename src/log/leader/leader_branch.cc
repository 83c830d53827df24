// The leader's part in the creation of a branch.
#include "log/branch_tail.h"
#include "log/entry_reader.h"
#include "log/leader/append_validation.h"
#include "log/leader/leader.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_files.h"

namespace pagestore {
namespace {

// Limits of the search for a timed record in the archive, for which a branch's creation waits.
constexpr uint64_t kMaxSearchedEntryCount = 64;
constexpr uint64_t kMaxSearchedBytes = 64 * kMiB;

Task<Result<LogEntryPtr>> read_entry(ReplicaPtr replica, uint64_t index) {
  auto entries = co_await read_committed_entries(replica, index, 1);
  // The first index has advanced during the search.
  if (!entries && entries.error().code == ErrorCode::kLsnTooOld) {
    entries.error().code = ErrorCode::kUnavailable;
  }
  CO_RETURN_IF_ERROR(entries);
  if (!entries->empty()) co_return entries->front();
  co_return make_error(ErrorCode::kUnavailable, "the log has not committed index={}", index);
}

// Returns the first retained entry that ends above lsn, which is below the end of tail.
Task<Result<LogEntryPtr>> find_entry_above(ReplicaPtr replica, LogTail tail, Lsn lsn) {
  uint64_t low_index = tail.first_index;
  for (uint64_t high_index = tail.position.index; low_index < high_index;) {
    uint64_t index = low_index + (high_index - low_index) / 2;
    // The LSNs of the journal's entries are in memory, so the archive is searched last.
    const uint64_t base_index = replica->get_base_index();
    if (index < base_index && base_index < high_index) index = base_index;
    Lsn end_lsn;
    if (index >= base_index && index <= replica->get_commit_index()) {
      end_lsn = replica->get_state(index).tail.position.lsn;
    } else {
      CO_ASSIGN_OR_RETURN(const LogEntryPtr entry, co_await read_entry(replica, index));
      end_lsn = entry->position.lsn;
    }
    if (end_lsn > lsn) {
      high_index = index;
    } else {
      low_index = index + 1;
    }
  }
  co_return co_await read_entry(replica, low_index);
}

struct EntryPrefix {
  postgres::WalCursor cursor;
  postgres::RecordIdentity last_timed_record;  // All zeros if the prefix has none.
};

// Decodes the records of entry that end at or below lsn.
Result<EntryPrefix> decode_prefix(const LogEntry& entry, Lsn lsn) {
  EntryPrefix prefix{entry.start_cursor};
  const auto* const chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr) return prefix;
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.skip_large_state_effects();
  decoder.start_chunk(prefix.cursor, chunk->bytes);
  while (true) {
    ASSIGN_OR_RETURN(const postgres::DecodedRecord* const record, decoder.read_record());
    if (record == nullptr || decoder.get_cursor().end_lsn > lsn) return prefix;
    prefix.cursor = decoder.get_cursor();
    if (has_timestamp(record->record)) {
      prefix.last_timed_record = {record->record.start_lsn, prefix.cursor.last_record_crc};
    }
  }
}

Task<Result<EntryPrefix>> load_prefix(ReplicaPtr replica, LogEntryPtr entry, Lsn lsn) {
  co_return co_await run_offloaded(replica->get_environment().runtime,
                                   [entry, lsn] { return decode_prefix(*entry, lsn); });
}

// Returns the last timed record of the entries from first_index to last_index, which end at or
// below lsn. Returns zeros if there is none, or if the search of the archive reaches its limits.
Task<Result<postgres::RecordIdentity>> find_last_timed_record(ReplicaPtr replica,
                                                              uint64_t first_index,
                                                              uint64_t last_index, Lsn lsn) {
  // The replica can have dropped its log since the caller has read an entry.
  if (last_index >= replica->get_base_index() && last_index <= replica->get_commit_index()) {
    co_return replica->get_state(last_index).tail.last_timed_record;
  }
  for (uint64_t index = last_index;
       index >= first_index && last_index - index < kMaxSearchedEntryCount; --index) {
    CO_ASSIGN_OR_RETURN(const LogEntryPtr entry, co_await read_entry(replica, index));
    CO_ASSIGN_OR_RETURN(const EntryPrefix prefix, co_await load_prefix(replica, entry, lsn));
    if (prefix.last_timed_record.start_lsn != Lsn{}) co_return prefix.last_timed_record;
    if (lsn - entry->start_cursor.end_lsn > kMaxSearchedBytes) break;
  }
  co_return postgres::RecordIdentity{};
}

// tail is committed. Returns nothing if the retained log starts above lsn.
Task<Result<std::optional<BranchPoint>>> find_branch_point(ReplicaPtr replica, LogTail tail,
                                                           Lsn lsn) {
  BranchPoint point{tail.cursor, tail.pending_backup, tail.last_timed_record, tail.backup_end_lsn};
  if (lsn < tail.cursor.end_lsn) {
    CO_ASSIGN_OR_RETURN(const LogEntryPtr entry, co_await find_entry_above(replica, tail, lsn));
    if (entry->start_cursor.end_lsn > lsn) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(const EntryPrefix prefix, co_await load_prefix(replica, entry, lsn));
    point.cursor = prefix.cursor;
    if (point.last_timed_record.start_lsn >= point.cursor.end_lsn) {
      point.last_timed_record = prefix.last_timed_record;
      if (point.last_timed_record.start_lsn == Lsn{}) {
        CO_ASSIGN_OR_RETURN(point.last_timed_record,
                            co_await find_last_timed_record(replica, tail.first_index,
                                                            entry->position.index - 1, lsn));
      }
    }
  }
  if (point.cursor.end_lsn == Lsn{}) {
    co_return make_error(ErrorCode::kInvalidArgument, "the database has no data up to lsn={}", lsn);
  }
  if (lsn > postgres::get_last_equivalent_lsn(tail.cursor)) {
    co_return make_error(ErrorCode::kInvalidArgument, "lsn={} is beyond the end of the log, {}",
                         lsn, tail.cursor.end_lsn);
  }
  co_return point;
}

}  // namespace

void Leader::start_branch_log(const BranchPoint& point, Voters voters) {
  LogState state = make_next_state();
  CHECK(state.tail.position.index == kInheritedLogIndex);
  state.tail = make_branch_tail(point, epoch_);
  state.voters = std::make_shared<const Voters>(voters);
  propose(state, MembershipEntry{std::move(voters)});
}

void Leader::start_archived_log(const LogTail& tail, Voters voters) {
  replica_->install_snapshot({tail, replica_->find_route()->map, std::move(voters)});
}

Task<Result<PrepareBranchRequest::Response>> Leader::prepare_branch(std::optional<Lsn> lsn) {
  CO_RETURN_IF_ERROR(co_await get_status());
  const LogTail tail = replica_->get_committed_state().tail;
  CO_ASSIGN_OR_RETURN(const std::optional<BranchPoint> point,
                      co_await find_branch_point(replica_, tail, lsn.value_or(tail.position.lsn)));
  {
    const Semaphore::Permit permit = co_await proposal_mutex_.acquire();
    CO_RETURN_IF_ERROR(check_leading());
    if (LogState state = make_next_state();
        point && point->cursor.end_lsn > *state.tail.shared_lsn) {
      state.tail.shared_lsn = point->cursor.end_lsn;
      propose(state, MembershipEntry{get_voters()});
    }
  }
  CO_RETURN_IF_ERROR(co_await confirm_tail());
  CO_RETURN_IF_ERROR(check_leading());
  const LogState& state = replica_->get_committed_state();
  co_return PrepareBranchRequest::Response{point, *state.map, state.tail.last_finding->index};
}

}  // namespace pagestore
