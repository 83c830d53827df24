#include "log/leader/append_validation.h"

#include <algorithm>

#include "postgres/abridged_chunk.h"
#include "postgres/backup_recovery.h"
#include "postgres/block_change.h"
#include "postgres/recovery_checks.h"
#include "postgres/state/control_state.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"
#include "postgres/wal_version.h"

namespace pagestore {
namespace {

// Walks a chunk's digest array along with its records.
class DigestChecker {
 public:
  explicit DigestChecker(ByteSpan digests) : remaining_(digests) {}

  Status check_record(uint32_t record_index, const postgres::DecodedRecord& decoded) {
    for (; remaining_.size() >= sizeof(RecordDigest);
         remaining_ = remaining_.subspan(sizeof(RecordDigest))) {
      const auto digest = load<RecordDigest>(remaining_.data());
      if (digest.record_index > record_index) break;
      if (digest.record_index < record_index) {
        return make_error(ErrorCode::kInvalidArgument,
                          "digest of record_index={} follows one of record_index={}",
                          uint32_t{digest.record_index}, record_index);
      }
      if (!has_target(decoded, digest.target)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "digest names target={}, which record_index={} at lsn={} does not have",
                          uint32_t{digest.target}, record_index, decoded.record.start_lsn);
      }
    }
    return {};
  }

  Status check_end(uint32_t record_count) const {
    if (remaining_.empty()) return {};
    if (remaining_.size() < sizeof(RecordDigest)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "digest array ends with a partial digest: byte_count={}",
                        remaining_.size());
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "digest names record_index={}, but the chunk has record_count={}",
                      uint32_t{load<RecordDigest>(remaining_.data()).record_index}, record_count);
  }

 private:
  static bool has_target(const postgres::DecodedRecord& decoded, uint32_t target) {
    if (target >= RecordDigest::kFirstVmClearTarget) {
      return target - RecordDigest::kFirstVmClearTarget < decoded.effects.vm_clears.size();
    }
    return std::ranges::any_of(decoded.record.blocks,
                               [&](const auto& block) { return block.id == target; });
  }

  ByteSpan remaining_;
};

// Each block's piece repeats the record's main data and tags. PostgreSQL writes little main data in
// a record with many blocks, so its chunks stay far below this limit.
Status check_routed_size(const WalChunk& chunk, size_t change_bytes) {
  const size_t max_bytes = 2 * postgres::get_decoded_size(chunk.bytes) + 64 * kMiB;
  if (change_bytes <= max_bytes) return {};
  return make_error(
      ErrorCode::kInvalidWal,
      "the chunk at lsn={} expands to change_bytes={} for its shards, above the limit "
      "of {}; append it in smaller chunks",
      chunk.start_lsn, change_bytes, max_bytes);
}

// A change without operands initializes a page. PostgreSQL fills it before it starts the next one.
size_t count_state_change_bytes(const postgres::StateEffects& state) {
  size_t byte_count = state.operands.size();
  for (size_t index = 0; index < state.changes.size(); ++index) {
    if (state.get_operands(index).empty()) byte_count += kPageSize;
    byte_count += state.changes[index].borrowed_operands.size();
  }
  return byte_count;
}

Status apply_chunk(LogTail& tail, const WalChunk& chunk, bool is_committed) {
  RETURN_IF_ERROR(check_chunk_start(tail, chunk));
  thread_local postgres::WalDecoder decoder;
  decoder.skip_large_state_effects();
  decoder.start_chunk(tail.cursor, chunk.bytes);
  DigestChecker digests(chunk.digests);
  uint32_t record_count = 0;
  size_t change_bytes = 0;
  while (true) {
    const uint32_t timeline = decoder.get_cursor().timeline;
    ASSIGN_OR_RETURN(const postgres::DecodedRecord* decoded, decoder.read_record());
    if (decoded == nullptr) break;
    if (!is_committed) {
      RETURN_IF_ERROR(postgres::check_recoverable(decoded->record, timeline, decoder.get_cursor()));
      RETURN_IF_ERROR(digests.check_record(record_count++, *decoded));
    }
    if (has_timestamp(decoded->record)) {
      tail.last_timed_record = {decoded->record.start_lsn, decoder.get_cursor().last_record_crc};
    }
    if (tail.pending_backup) {
      const Status status = postgres::advance_pending_backup(tail.pending_backup, decoded->record,
                                                             decoder.get_cursor());
      if (!is_committed) RETURN_IF_ERROR(status);
      if (!tail.pending_backup) tail.backup_end_lsn = decoded->record.end_lsn;
    }
    change_bytes += count_state_change_bytes(decoded->effects.state);
    for (const postgres::BlockEffect& effect : decoded->effects.blocks) {
      change_bytes += postgres::get_max_change_size(decoded->record, effect.block_index);
    }
  }
  if (!is_committed) {
    RETURN_IF_ERROR(check_routed_size(chunk, change_bytes));
    RETURN_IF_ERROR(digests.check_end(record_count));
    if (record_count == 0) {
      return make_error(ErrorCode::kInvalidWal, "the chunk at lsn={} has no record",
                        chunk.start_lsn);
    }
  }
  tail.cursor = decoder.get_cursor();
  *tail.appended_bytes += postgres::find_abridged_header(chunk.bytes)
                              ? tail.cursor.end_lsn - chunk.start_lsn
                              : chunk.bytes.size();
  return {};
}

Status apply_content(LogTail& tail, const WalChunk& chunk) {
  return apply_chunk(tail, chunk, /*is_committed=*/false);
}

Status check_import(const LogTail& tail, Lsn lsn) {
  if (tail.cursor.end_lsn != Lsn{}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an import needs an empty log, but the log ends at lsn={}",
                      tail.cursor.end_lsn);
  }
  if (lsn == Lsn{} || lsn.value % 8 != 0 || lsn.value > kMaxLsn.value / 2) {
    return make_error(ErrorCode::kInvalidArgument, "import lsn={} is not a record boundary", lsn);
  }
  if (tail.import_lsn != Lsn{} && tail.import_lsn != kUnknownImportLsn && tail.import_lsn != lsn) {
    return make_error(ErrorCode::kInvalidArgument,
                      "import lsn={} differs from the unfinished import of lsn={}", lsn,
                      tail.import_lsn);
  }
  return {};
}

Status check_fork(Fork fork) {
  if (std::ranges::find(kAllForks, fork) != kAllForks.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "unknown fork={}", static_cast<int>(fork));
}

Status apply_content(LogTail& tail, const ImportChunk& chunk) {
  RETURN_IF_ERROR(check_import(tail, chunk.lsn));
  for (const ImportChunk::ForkSize& size : chunk.sizes)
    RETURN_IF_ERROR(check_fork(size.fork_id.fork));
  for (const ImportChunk::PageRun& run : chunk.runs) {
    RETURN_IF_ERROR(check_fork(run.first_key.fork));
    if (run.pages.empty() || run.pages.size() % kPageSize != 0 ||
        run.first_key.block + run.pages.size() / kPageSize > kSizeBlock) {
      return make_error(ErrorCode::kInvalidArgument,
                        "run at first_key={} of byte_count={} is not a range of whole pages",
                        run.first_key, run.pages.size());
    }
    *tail.appended_bytes += run.pages.size();
    if (run.first_key == postgres::kControlKey) {
      const auto backup = load<postgres::ControlState>(run.pages.data()).imported_backup;
      if (backup.start_lsn != Lsn{}) tail.pending_backup = backup;
    }
  }
  tail.import_lsn = chunk.lsn;
  return {};
}

Status apply_content(LogTail& tail, const ImportEnd& end) {
  RETURN_IF_ERROR(check_import(tail, end.cursor.end_lsn));
  if (postgres::find_wal_version(end.cursor.major_version) == nullptr ||
      !postgres::is_valid_segment_size(end.cursor.segment_size)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unsupported import: major_version={} segment_size={}",
                      end.cursor.major_version, end.cursor.segment_size);
  }
  tail.import_lsn = {};
  tail.cursor = end.cursor;
  if (!tail.pending_backup) tail.pending_backup = postgres::infer_pending_backup(end.cursor);
  return {};
}

}  // namespace

bool has_timestamp(const postgres::WalRecord& record) {
  if (record.resource_manager == postgres::kTransactionId) {
    // The lower operations commit, prepare or abort.
    constexpr uint8_t kOperationMask = 0x70;
    constexpr uint8_t kAssignmentOperation = 0x50;
    return (record.info & kOperationMask) < kAssignmentOperation;
  }
  // A checkpoint has only whole seconds, which two histories can share.
  return record.resource_manager == postgres::kXlogId &&
         record.info == postgres::kXlogEndOfRecovery;
}

Status check_chunk_start(const LogTail& tail, const WalChunk& chunk) {
  if (tail.import_lsn != Lsn{}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "WAL cannot follow the unfinished import of the base backup");
  }
  if (chunk.bytes.empty()) return make_error(ErrorCode::kInvalidWal, "the WAL chunk is empty");
  Lsn expected_lsn = tail.cursor.end_lsn;
  if (expected_lsn == Lsn{} && chunk.bytes.size() >= sizeof(postgres::WalPageHeader)) {
    expected_lsn = postgres::get_stated_start_lsn(chunk.bytes);
  }
  if (chunk.start_lsn == expected_lsn) return {};
  return make_error(ErrorCode::kInvalidWal, "WAL is not contiguous: start_lsn={} expected_lsn={}",
                    chunk.start_lsn, expected_lsn);
}

Result<LogTail> validate_append(LogTail tail, const AppendContent& content) {
  RETURN_IF_ERROR(std::visit([&](const auto& part) { return apply_content(tail, part); }, content));
  tail.position.lsn = tail.cursor.end_lsn;
  return tail;
}

Result<LogTail> apply_committed_append(LogTail tail, const AppendContent& content) {
  const auto* const chunk = std::get_if<WalChunk>(&content);
  if (chunk == nullptr) return validate_append(tail, content);
  RETURN_IF_ERROR(apply_chunk(tail, *chunk, /*is_committed=*/true));
  tail.position.lsn = tail.cursor.end_lsn;
  return tail;
}

size_t count_decoded_wal_bytes(const LogEntry& entry) {
  const auto* wal = entry.find_content<WalChunk>();
  return wal != nullptr ? postgres::get_decoded_size(wal->bytes) : 0;
}

}  // namespace pagestore
