#include "wal_source/wal_end_proof.h"

#include "postgres/backup_label.h"
#include "postgres/backup_manifest.h"
#include "postgres/backup_recovery.h"
#include "postgres/record_reader.h"

namespace pagestore::wal_source {
namespace {

namespace fs = std::filesystem;
using postgres::RecordReader;
using postgres::WalCursor;

Result<postgres::ControlFile> read_control_file(const fs::path& data_directory) {
  ASSIGN_OR_RETURN(const Bytes content,
                   read_whole_file(data_directory / postgres::kControlFilePath));
  return postgres::parse_control_file(content);
}

struct XlogRecord {
  Lsn end_lsn;
  Bytes main_data;
};

// Returns nullopt unless a valid XLOG record of type info, of at most a checkpoint's size, is at
// lsn.
Result<std::optional<XlogRecord>> read_xlog_record(SegmentDirectory& directory,
                                                   const postgres::ControlFile& control_file,
                                                   Lsn lsn, uint8_t info) {
  std::array<uint8_t, 256> bytes{};
  ASSIGN_OR_RETURN(const size_t first_size, directory.read_at(lsn, bytes));
  // The record can continue in the next segment.
  ASSIGN_OR_RETURN(const size_t second_size,
                   directory.read_at(lsn + first_size, MutableByteSpan(bytes).subspan(first_size)));
  RecordReader reader(postgres::WalDecoder::CrcCheck::kVerify);
  reader.start_stream(WalCursor{.end_lsn = lsn,
                                .timeline = postgres::find_timeline(directory.get_history(), lsn),
                                .system_identifier = control_file.system_identifier,
                                .segment_size = control_file.wal_segment_size,
                                .major_version = control_file.major_version});
  reader.set_input(ByteSpan(bytes).first(first_size + second_size));
  if (reader.read_record() != RecordReader::Outcome::kRecord) return std::nullopt;
  const postgres::WalRecord& record = reader.get_record().record;
  if (record.resource_manager != postgres::kXlogId || record.info != info) return std::nullopt;
  return XlogRecord{record.end_lsn, Bytes(record.main_data)};
}

// Returns end_lsn if only zeros follow it in its page, and no later page is written.
Result<Lsn> confirm_end(SegmentDirectory& directory, Lsn end_lsn, std::string_view description) {
  Page bytes{};
  RETURN_IF_ERROR(directory.read_at(end_lsn, bytes));
  if (directory.get_last_page_lsn() < end_lsn && postgres::is_all_zeros(bytes)) return end_lsn;
  return make_error(ErrorCode::kInvalidWal, "the directory has content after {} at {}", description,
                    end_lsn);
}

Status check_timeline(const SegmentDirectory& directory, uint32_t timeline,
                      std::string_view file_name) {
  const uint32_t selected_timeline = directory.get_history().back().timeline;
  if (timeline == selected_timeline) return {};
  return make_error(ErrorCode::kInvalidWal, "{} is of timeline {}, not of timeline {}", file_name,
                    timeline, selected_timeline);
}

Result<Lsn> find_shutdown_end(SegmentDirectory& directory,
                              const postgres::ControlFile& control_file) {
  if (!control_file.is_shut_down) {
    return make_error(
        ErrorCode::kInvalidWal, "pg_control is that of {}",
        control_file.is_in_archive_recovery ? "a standby" : "a running or crashed server");
  }
  RETURN_IF_ERROR(check_timeline(directory, control_file.checkpoint.timeline, "pg_control"));
  ASSIGN_OR_RETURN(const auto record,
                   read_xlog_record(directory, control_file, control_file.checkpoint_lsn,
                                    postgres::kXlogShutdownCheckpoint));
  if (!record || record->main_data.size() != sizeof(postgres::Checkpoint) ||
      compute_checkpoint_crc(load<postgres::Checkpoint>(record->main_data.data())) !=
          compute_checkpoint_crc(control_file.checkpoint)) {
    return make_error(ErrorCode::kInvalidWal,
                      "the directory lacks the shutdown checkpoint that pg_control names at {}",
                      control_file.checkpoint_lsn);
  }
  return confirm_end(directory, record->end_lsn, "the end of the shutdown checkpoint");
}

Result<Lsn> find_backup_end(SegmentDirectory& directory, const AdjacentServer& server) {
  ASSIGN_OR_RETURN(const Bytes label_content,
                   read_whole_file(server.data_directory / "backup_label"));
  ASSIGN_OR_RETURN(const auto label,
                   postgres::parse_backup_label(std::string(to_text(label_content))));
  ASSIGN_OR_RETURN(const auto manifest,
                   postgres::read_backup_manifest(server.data_directory / "backup_manifest"));
  RETURN_IF_ERROR(check_timeline(directory, manifest.end_timeline, "backup_manifest"));
  Lsn end_lsn = manifest.end_lsn;
  // A primary switches its segment after the end of a backup.
  if (!label.is_from_standby) {
    ASSIGN_OR_RETURN(const auto record, read_xlog_record(directory, server.control_file, end_lsn,
                                                         postgres::kXlogSwitch));
    if (record) end_lsn = record->end_lsn;
  }
  return confirm_end(directory, end_lsn, "the end of the base backup");
}

}  // namespace

uint32_t AdjacentServer::get_timeline() const {
  // A promotion sets min_recovery_timeline, and the next checkpoint clears it.
  return std::max(control_file.checkpoint.timeline, control_file.min_recovery_timeline);
}

bool AdjacentServer::is_primary() const {
  return !is_base_backup && (control_file.is_shut_down || control_file.is_in_production);
}

Result<AdjacentServer> find_adjacent_server(const fs::path& wal_directory) {
  // wal_directory can be a symbolic link out of the data directory, or one into it.
  const fs::path parent = wal_directory / "..";
  for (const fs::path& data_directory : {parent.lexically_normal(), parent}) {
    std::error_code error;
    if (!fs::equivalent(data_directory / "pg_wal", wal_directory, error)) continue;
    ASSIGN_OR_RETURN(const postgres::ControlFile control_file, read_control_file(data_directory));
    return AdjacentServer{data_directory, control_file,
                          fs::exists(data_directory / "backup_label", error)};
  }
  return make_error(ErrorCode::kNotFound, "it is not the pg_wal of a data directory");
}

Result<Lsn> find_proven_end(SegmentDirectory& directory, const Result<AdjacentServer>& server) {
  if (server && server->is_base_backup) return find_backup_end(directory, *server);
  if (server) return find_shutdown_end(directory, server->control_file);
  for (const std::string& name : directory.get_file_names()) {
    if (const auto end_lsn = postgres::parse_end_marker_name(name)) {
      return confirm_end(directory, *end_lsn, "its end marker");
    }
  }
  return Failure(server.error());
}

Status check_still_stopped(const AdjacentServer& server) {
  if (server.is_base_backup || !server.control_file.is_shut_down) return {};
  ASSIGN_OR_RETURN(const postgres::ControlFile control_file,
                   read_control_file(server.data_directory));
  if (control_file.is_shut_down &&
      control_file.checkpoint_lsn == server.control_file.checkpoint_lsn)
    return {};
  return make_error(ErrorCode::kInvalidWal, "the server was started while its WAL was being read");
}

}  // namespace pagestore::wal_source
