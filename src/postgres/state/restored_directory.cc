#include "postgres/state/restored_directory.h"

#include <algorithm>

#include "postgres/redo/resource_manager.h"
#include "postgres/state/backup_slru_check.h"
#include "postgres/state/imported_configuration.h"
#include "postgres/state/origin_file.h"
#include "postgres/state/restored_settings.h"
#include "postgres/state/state_file.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_files.h"
#include "postgres/wal_format.h"
#include "postgres/wal_writer.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

constexpr std::array kStandardDirectories{
    "pg_commit_ts", "pg_dynshmem",          "pg_logical/mappings", "pg_logical/snapshots",
    "pg_notify",    "pg_replslot",          "pg_serial",           "pg_snapshots",
    "pg_stat",      "pg_stat_tmp",          "pg_subtrans",         "pg_tblspc",
    "pg_twophase",  "pg_wal/archive_status"};

// Has the stored files of the base backup until install_staged_files.
constexpr const char* kStagingName = "pagestore_stored_files";

bool has_kind(const RelationId& relation, StateKind kind) {
  return relation == make_state_relation(kind, relation.relation_number);
}

Status write_backup_file(const DataDirectoryWriter& writer, const Buffer& stored) {
  ASSIGN_OR_RETURN(const BackupFilePart part, decode_backup_file(stored));
  const BackupFile& file = part.file;
  const fs::path path(file.path);
  if (path.empty() || path.is_absolute() || std::ranges::find(path, "..") != path.end() ||
      file.path.find('\0') != std::string::npos || path.lexically_normal() == kControlFilePath) {
    return make_error(ErrorCode::kCorruption, "a stored backup file has the invalid path '{}'",
                      file.path);
  }
  const fs::path staged_path = kStagingName / path;
  if (file.is_directory) return writer.create_directory(staged_path.native());
  return writer.write_file(staged_path.native(), file.content, part.offset);
}

// The directory with a relation map is the database's default one, which also has PG_VERSION.
Status write_relation_map(const DataDirectoryWriter& writer, const DirectoryId& directory,
                          ByteSpan content) {
  const std::string prefix = get_directory_path(directory, writer.get_major_version()) + "/";
  if (directory.database_oid != 0) {
    RETURN_IF_ERROR(writer.write_file(prefix + "PG_VERSION",
                                      to_bytes(format_version_file(writer.get_major_version()))));
  }
  return writer.write_file(prefix + std::string(kRelationMapFileName), content);
}

std::string get_prepared_file_path(const ControlState& state, uint32_t transaction_id,
                                   uint16_t major_version) {
  if (!get_layouts(major_version).has_epoch_in_prepared_file_names) {
    return fmt::format("pg_twophase/{:08X}", transaction_id);
  }
  const uint64_t next_id = get_unused_transaction_id(state);
  return fmt::format("pg_twophase/{:016X}",
                     next_id - static_cast<uint32_t>(next_id - transaction_id));
}

// Returns true if no record follows the redo point of checkpoint up to lsn, other than the
// checkpoint's own, as after a shutdown. Its next transaction ID is then exact.
bool is_last_record(const Checkpoint& checkpoint, Lsn lsn, uint32_t segment_size) {
  constexpr size_t kRecordSize = sizeof(RecordHeader) + 8 + sizeof(Checkpoint);  // With padding.
  Lsn end_lsn = checkpoint.redo_lsn + kRecordSize;
  if (const Lsn page_lsn = end_lsn - end_lsn.value % kWalPageSize; page_lsn > checkpoint.redo_lsn)
    end_lsn = end_lsn + get_wal_page_header_size(page_lsn, segment_size);
  return lsn <= end_lsn;
}

// A server that starts to track commit timestamps creates only the pg_commit_ts segment of its next
// ID, and panics at the commit of a prepared transaction in an earlier one. A skip separates them.
uint64_t select_next_transaction_id(const DataDirectoryWriter& writer, const ControlState& state,
                                    Lsn lsn, uint32_t segment_size) {
  std::error_code error;
  const bool has_prepared_files = !fs::is_empty(writer.get_directory() / "pg_twophase", error);
  return has_prepared_files && is_last_record(state.checkpoint, lsn, segment_size)
             ? state.checkpoint.next_transaction_id
             : get_unused_transaction_id(state);
}

Checkpoint make_checkpoint(const ControlState& state, const RestorePoint& point, Lsn segment_lsn,
                           uint64_t next_transaction_id) {
  Checkpoint checkpoint = state.checkpoint;
  checkpoint.redo_lsn = segment_lsn + sizeof(WalSegmentHeader);
  checkpoint.previous_timeline = checkpoint.timeline;
  checkpoint.timeline = point.new_timeline;
  checkpoint.next_transaction_id = next_transaction_id;
  checkpoint.unix_time = point.unix_time;
  checkpoint.oldest_active_transaction_id = 0;
  // A truncation can have advanced the oldest ID beyond the last logged next_transaction_id.
  ControlState restored_state = state;
  restored_state.checkpoint = checkpoint;
  checkpoint.oldest_commit_timestamp_id = get_oldest_commit_timestamp_id(restored_state);
  // The predecessor of the first normal ID of an epoch is the last ID of the previous one.
  const auto last_id = static_cast<uint32_t>(checkpoint.next_transaction_id - 1);
  checkpoint.newest_commit_timestamp_id =
      checkpoint.oldest_commit_timestamp_id == 0 ? 0 : (last_id == 2 ? UINT32_MAX : last_id);
  return checkpoint;
}

Status write_wal(const DataDirectoryWriter& writer, const ControlFile& backup,
                 const Checkpoint& checkpoint, Lsn restored_lsn) {
  const uint32_t segment_size = backup.wal_segment_size;
  const Lsn segment_lsn = checkpoint.redo_lsn - sizeof(WalSegmentHeader);
  WalCursor cursor = make_initial_cursor(backup.system_identifier, segment_lsn, segment_size);
  cursor.major_version = backup.major_version;
  cursor.timeline = checkpoint.timeline;
  Bytes main_data;
  append_fixed(main_data, checkpoint);
  WalWriter wal_writer(cursor);
  wal_writer.append_record(
      {.resource_manager = kXlogId, .info = kXlogShutdownCheckpoint, .main_data = main_data});
  const std::string path =
      "pg_wal/" + get_segment_file_name(checkpoint.timeline, segment_lsn, segment_size);
  RETURN_IF_ERROR(writer.write_file(path, wal_writer.take_chunk()));
  RETURN_IF_ERROR(writer.write_file(path, std::array<uint8_t, 1>{}, segment_size - 1));
  return writer.write_file("pg_wal/" + get_history_file_name(checkpoint.timeline),
                           to_bytes(fmt::format("{}\t{}\tpagestore restore\n",
                                                checkpoint.previous_timeline, restored_lsn)));
}

}  // namespace

Result<ControlFile> parse_backup_control_file(const ControlState& state) {
  return parse_control_content(state.get_backup_control_content());
}

ControlState decode_control_state(ByteSpan control_page) {
  auto state = load<ControlState>(control_page.data());
  if (state.format_version != ControlState::kFormatVersion) return state;
  const Result<ControlFile> backup = parse_backup_control_file(state);
  if (!backup || !backup->is_in_archive_recovery) return state;
  // A backup of the primary can have the same start, so its BACKUP_END record has been applied.
  state.consistent_lsn = std::max(state.consistent_lsn, backup->min_recovery_lsn);
  // The import has started the tracking at the next ID of pg_control, which a standby overwrites.
  const Checkpoint start =
      load<StoredSlruCheck>(&control_page[StoredSlruCheck::kOffset]).start_checkpoint;
  uint32_t& oldest_id = state.checkpoint.oldest_commit_timestamp_id;
  if (start.redo_lsn != Lsn{} && backup->parameters.tracks_commit_timestamps != 0 &&
      backup->checkpoint.oldest_commit_timestamp_id == 0 &&
      oldest_id == static_cast<uint32_t>(backup->checkpoint.next_transaction_id)) {
    oldest_id = static_cast<uint32_t>(start.next_transaction_id);
  }
  return state;
}

bool is_obsolete_prepared_file(const ControlState& state, const RelationId& relation) {
  const uint32_t oldest_id = state.checkpoint.oldest_transaction.id;
  const auto id_count = static_cast<uint32_t>(get_unused_transaction_id(state) - oldest_id);
  return has_kind(relation, StateKind::kPreparedTransaction) &&
         relation.relation_number - oldest_id >= id_count;
}

bool is_restored_whole(const RelationId& relation) {
  return relation.relation_number == 0 || has_kind(relation, StateKind::kReplicationOrigins) ||
         has_kind(relation, StateKind::kPreparedTransaction) ||
         has_kind(relation, StateKind::kTablespace) || has_kind(relation, StateKind::kBackupFile);
}

Status write_state_relation(const DataDirectoryWriter& writer, const ControlState& state,
                            const RelationId& relation, const Buffer& pages) {
  if (has_kind(relation, StateKind::kReplicationOrigins)) {
    return writer.write_file(kOriginFilePath, make_origin_file(pages));
  }
  if (has_kind(relation, StateKind::kTablespace)) {
    return writer.create_directory(
        get_tablespace_path(relation.relation_number, writer.get_major_version()));
  }
  ASSIGN_OR_RETURN(const Buffer content, decode_state_file(pages));
  if (has_kind(relation, StateKind::kBackupFile)) return write_backup_file(writer, content);
  if (has_kind(relation, StateKind::kPreparedTransaction)) {
    Bytes file(content);
    append_fixed(file, compute_crc32c(content));
    return writer.write_file(
        get_prepared_file_path(state, relation.relation_number, writer.get_major_version()), file);
  }
  return write_relation_map(writer, relation.directory, content);
}

Status install_staged_files(const DataDirectoryWriter& writer, const ControlState& state,
                            uid_t server_user_id) {
  ASSIGN_OR_RETURN(const ControlFile backup, parse_backup_control_file(state));
  const fs::path directory = writer.get_directory() / kStagingName;
  RETURN_IF_ERROR(writer.create_directory(kStagingName));
  Status status = install_stored_configuration(directory, writer, backup, server_user_id);
  std::error_code error;
  fs::remove_all(directory, error);
  if (!error) return status;
  return make_error(ErrorCode::kIoError, "cannot remove {}: {}", directory.string(),
                    error.message());
}

Result<bool> has_unfiltered_staged_files(const DataDirectoryWriter& writer) {
  RETURN_IF_ERROR(writer.create_directory(kStagingName));
  return has_unfiltered_content(writer.get_directory() / kStagingName, writer.get_major_version());
}

Result<Bytes> write_startup_files(const DataDirectoryWriter& writer, const ControlState& state,
                                  const RestorePoint& point) {
  ASSIGN_OR_RETURN(const ControlFile backup, parse_backup_control_file(state));
  for (const char* path : kStandardDirectories) RETURN_IF_ERROR(writer.create_directory(path));
  ASSIGN_OR_RETURN(const auto tablespace_oids, list_oids(writer.get_directory() / "pg_tblspc"));
  const Result<Bytes> origins = read_whole_file(writer.get_directory() / kOriginFilePath);
  if (!origins && origins.error().code != ErrorCode::kNotFound) return Failure(origins.error());
  RETURN_IF_ERROR(
      write_restored_settings(writer, {.parameters = state.parameters,
                                       .wal_segment_size = backup.wal_segment_size,
                                       .origin_count = origins ? count_origins(*origins) : 0,
                                       .has_tablespaces = !tablespace_oids.empty(),
                                       .replaces_source = point.replaces_source}));
  // The new WAL starts in a new segment, above the LSN of every page.
  const Lsn segment_lsn{(point.lsn.value / backup.wal_segment_size + 1) * backup.wal_segment_size};
  Checkpoint checkpoint = make_checkpoint(
      state, point, segment_lsn,
      select_next_transaction_id(writer, state, point.lsn, backup.wal_segment_size));
  if (get_layouts(backup.major_version).has_wal_level_in_checkpoint) {
    checkpoint.wal_level = state.parameters.wal_level;
  }
  RETURN_IF_ERROR(write_wal(writer, backup, checkpoint, point.lsn));
  return make_shutdown_control_file(state.get_backup_control_content(), checkpoint,
                                    state.parameters);
}

Status publish_control_file(const DataDirectoryWriter& writer, ByteSpan content) {
  const std::string temporary_path = fmt::format("{}.incomplete", kControlFilePath);
  RETURN_IF_ERROR(writer.write_file(temporary_path, content));
  RETURN_IF_ERROR(writer.sync());
  std::error_code error;
  const fs::path path = writer.get_directory() / kControlFilePath;
  fs::rename(writer.get_directory() / temporary_path, path, error);
  if (!error) return writer.sync();
  return make_error(ErrorCode::kIoError, "cannot create {}: {}", path.string(), error.message());
}

}  // namespace pagestore::postgres
