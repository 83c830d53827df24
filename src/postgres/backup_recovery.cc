#include "postgres/backup_recovery.h"

#include "base/codec.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

template <typename Data>
std::optional<Data> find_xlog_data(const WalRecord& record, uint8_t info) {
  if (record.resource_manager != kXlogId || record.info != info ||
      record.main_data.size() < sizeof(Data)) {
    return std::nullopt;
  }
  return load<Data>(record.main_data.data());
}

Failure make_mismatch_error(Lsn lsn, std::string_view cause) {
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: diverged history: the WAL is not that of the base backup: {}", lsn,
                    cause);
}

Status check_checkpoint(const PendingBackup& backup, const WalRecord& record) {
  auto checkpoint = find_xlog_data<Checkpoint>(record, kXlogOnlineCheckpoint);
  if (!checkpoint) checkpoint = find_xlog_data<Checkpoint>(record, kXlogShutdownCheckpoint);
  if (!checkpoint || record.start_lsn != backup.checkpoint_lsn ||
      checkpoint->redo_lsn < backup.start_lsn) {
    return make_mismatch_error(record.start_lsn,
                               fmt::format("it has no checkpoint record at {} with redo_lsn>={}",
                                           backup.checkpoint_lsn, backup.start_lsn));
  }
  if (backup.checkpoint_crc != 0 && backup.checkpoint_crc != compute_checkpoint_crc(*checkpoint)) {
    return make_mismatch_error(record.start_lsn, "its checkpoint differs from that in pg_control");
  }
  return {};
}

// Returns whether the WAL up to cursor includes the end of the backup.
Result<bool> check_end(const PendingBackup& backup, const WalRecord& record,
                       const WalCursor& cursor) {
  const bool has_reached_end_lsn = cursor.end_lsn >= cursor.consistent_lsn;
  // Only a standby switches its timeline during a backup.
  const bool may_be_on_ancestor = backup.has_end_record == 0 && !has_reached_end_lsn;
  if (cursor.timeline > backup.end_timeline ||
      (cursor.timeline < backup.end_timeline && !may_be_on_ancestor)) {
    return make_mismatch_error(
        record.start_lsn, fmt::format("it is on timeline {}, but the backup ends on timeline {}",
                                      cursor.timeline, backup.end_timeline));
  }
  if (backup.has_end_record == 0) return has_reached_end_lsn;
  if (find_xlog_data<Lsn>(record, kXlogBackupEnd) == backup.start_lsn) {
    const bool may_end =
        cursor.end_lsn == cursor.consistent_lsn || cursor.consistent_lsn == kMaxLsn;
    if (may_end && backup.checkpoint_lsn == Lsn{}) return true;
    return make_mismatch_error(record.start_lsn,
                               "this BACKUP_END record precedes the checkpoint in pg_control, or "
                               "is not at the end in backup_manifest");
  }
  if (has_reached_end_lsn) {
    return make_mismatch_error(
        record.start_lsn, fmt::format("no BACKUP_END record ends at {}", cursor.consistent_lsn));
  }
  if (find_xlog_data<Checkpoint>(record, kXlogShutdownCheckpoint)) {
    return make_mismatch_error(record.start_lsn, "the server stopped before the backup's end");
  }
  return false;
}

}  // namespace

// Omits next_transaction_id, which recovery overwrites in pg_control at each later checkpoint.
uint32_t compute_checkpoint_crc(const Checkpoint& checkpoint) {
  Bytes fields;
  append_fixed(fields, checkpoint.redo_lsn);
  append_fixed(fields, checkpoint.unix_time);
  append_fixed(fields, checkpoint.next_oid);
  append_fixed(fields, checkpoint.next_multixact_id);
  return compute_crc32c(fields);
}

std::optional<PendingBackup> infer_pending_backup(const WalCursor& cursor) {
  if (cursor.end_lsn >= cursor.consistent_lsn || cursor.consistent_lsn == kMaxLsn) {
    return std::nullopt;
  }
  return PendingBackup{.end_timeline = cursor.timeline};
}

Status check_history_contains_end(const TimelineHistory& history, const WalCursor& cursor,
                                  const PendingBackup& backup) {
  const Lsn end_lsn = cursor.consistent_lsn;
  if (end_lsn == kMaxLsn || end_lsn <= backup.start_lsn) return {};
  const uint32_t timeline = find_timeline(history, end_lsn - 1);
  if (timeline == backup.end_timeline) return {};
  return make_mismatch_error(
      cursor.end_lsn,
      fmt::format("the backup ends at {} on timeline {}, where the history of the source's "
                  "timeline {} is on timeline {}",
                  end_lsn, backup.end_timeline, history.back().timeline, timeline));
}

Status advance_pending_backup(std::optional<PendingBackup>& backup, const WalRecord& record,
                              const WalCursor& cursor) {
  PendingBackup remainder = *backup;
  if (remainder.checkpoint_lsn != Lsn{} && cursor.end_lsn > remainder.checkpoint_lsn) {
    RETURN_IF_ERROR(check_checkpoint(remainder, record));
    remainder.checkpoint_lsn = {};
  }
  ASSIGN_OR_RETURN(const bool has_ended, check_end(remainder, record, cursor));
  backup = remainder;
  if (has_ended && remainder.checkpoint_lsn == Lsn{}) backup.reset();
  return {};
}

}  // namespace pagestore::postgres
