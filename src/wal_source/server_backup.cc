#include "wal_source/server_backup.h"

#include "wal_source/replication_connection.h"
#include "wal_source/wal_receiver.h"

namespace pagestore::wal_source {
namespace {

using postgres::BaseBackupReader;

// Covers the checkpoint of a large server.
constexpr std::chrono::minutes kMaxSilence{30};

// Splits the COPY stream of BASE_BACKUP into its archives and its manifest.
class BackupStream {
 public:
  BackupStream(std::unique_ptr<ReplicationConnection> connection, CancellationCheck check_cancelled,
               ScratchDirectory directory)
      : connection_(std::move(connection)),
        check_cancelled_(std::move(check_cancelled)),
        directory_(std::move(directory)) {}

  // Returns the start LSN. BaseBackupReader verifies the pages, and accepts a damaged map page.
  Result<Lsn> start_backup(std::string_view checksum_algorithm) {
    const std::string command = fmt::format(
        "BASE_BACKUP (LABEL 'pagestore', CHECKPOINT 'fast', WAIT false, MANIFEST 'yes', "
        "MANIFEST_CHECKSUMS '{}', VERIFY_CHECKSUMS false)",
        checksum_algorithm);
    ASSIGN_OR_RETURN(const std::string lsn, connection_->start_copy(command, make_wait_check()));
    return parse_lsn(lsn);
  }

  // After the last archive, writes the manifest to the directory and returns null.
  Result<std::unique_ptr<TarReader>> open_next_archive() {
    while (!next_header_) RETURN_IF_ERROR(read_section_bytes());  // Skips the archive's padding.
    const Buffer header = *std::exchange(next_header_, std::nullopt);
    const std::string_view text = to_text(header);
    if (text.starts_with('n')) {
      return TarReader::open_stream(std::string(text.substr(1, text.find('\0') - 1)),
                                    [this] { return read_section_bytes(); });
    }
    if (text != "m") {
      return make_error(ErrorCode::kCorruption, "source: the backup has no manifest");
    }
    RETURN_IF_ERROR(receive_manifest());
    connection_.reset();
    RETURN_IF_ERROR(remove_empty_tablespaces());
    return nullptr;
  }

 private:
  [[nodiscard]] ReplicationConnection::WaitCheck make_wait_check() const {
    return [this, deadline = std::chrono::steady_clock::now() + kMaxSilence]() -> Status {
      if (std::chrono::steady_clock::now() < deadline) return check_cancelled_();
      return make_error(ErrorCode::kUnavailable, "source: no data of the backup within {} minutes",
                        kMaxSilence.count());
    };
  }

  // Returns an empty buffer at the end of the current archive or of the manifest.
  Result<Buffer> read_section_bytes() {
    while (!next_header_) {
      ASSIGN_OR_RETURN(const Buffer message, connection_->read_copy_data(make_wait_check()));
      const std::string_view text = to_text(message);
      if (text.starts_with('d') && text.size() > 1) return message.get_slice(1, text.size() - 1);
      if (!text.starts_with('d') && !text.starts_with('p')) next_header_ = message;
    }
    return Buffer();
  }

  Status receive_manifest() {
    ASSIGN_OR_RETURN(const auto file, BlockingFile::open(*directory_ / "backup_manifest",
                                                         O_WRONLY | O_CREAT | O_TRUNC));
    for (uint64_t offset = 0;;) {
      ASSIGN_OR_RETURN(const Buffer bytes, read_section_bytes());
      if (bytes.empty()) return {};
      RETURN_IF_ERROR(file.write_at(offset, bytes));
      offset += bytes.size();
    }
  }

  // A tablespace that is created during the backup has a link but no archive. The WAL creates it.
  Status remove_empty_tablespaces() const {
    const std::filesystem::path parent = *directory_ / "pg_tblspc";
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(parent));
    std::error_code not_empty_error;
    for (const std::string& name : names) std::filesystem::remove(parent / name, not_empty_error);
    return {};
  }

  std::unique_ptr<ReplicationConnection> connection_;  // Null after the manifest.
  const CancellationCheck check_cancelled_;
  const ScratchDirectory directory_;
  std::optional<Buffer> next_header_;  // The message after the section; empty at the stream's end.
};

// Only a superuser or a member of pg_read_all_settings may read these settings.
Result<BaseBackupReader::SourcePaths> read_source_paths(ReplicationConnection& connection) {
  BaseBackupReader::SourcePaths paths;
  for (const char* name : {"data_directory", "config_file", "hba_file", "ident_file"}) {
    const auto row = connection.run_command(fmt::format("SHOW {}", name), 1);
    if (!row && row.error().code == ErrorCode::kInvalidArgument)
      return BaseBackupReader::SourcePaths();
    if (!row) return Failure(row.error());
    paths[name] = row->front();
  }
  return paths;
}

Result<BaseBackupReader::StreamStart> read_settings(ReplicationConnection& connection) {
  ASSIGN_OR_RETURN(const uint16_t major_version, read_major_version(connection));
  ASSIGN_OR_RETURN(const auto checksums, connection.run_command("SHOW data_checksums", 1));
  ASSIGN_OR_RETURN(const uint32_t segment_size, read_wal_segment_size(connection));
  ASSIGN_OR_RETURN(auto source_paths, read_source_paths(connection));
  return BaseBackupReader::StreamStart{.major_version = major_version,
                                       .wal_segment_size = segment_size,
                                       .has_data_checksums = checksums[0] == "on",
                                       .checksum_algorithm = "CRC32C",
                                       .source_paths = std::move(source_paths)};
}

// libpq ignores the empty hostaddr of a Unix-domain socket, and then refuses a list of addresses in
// conninfo for the single host. The unchanged conninfo is used then, if it leads to endpoint.
Result<std::unique_ptr<ReplicationConnection>> reconnect_to_endpoint(
    const std::string& conninfo, const ReplicationConnection::Endpoint& endpoint) {
  auto connection = ReplicationConnection::connect(conninfo, endpoint);
  if (connection || !endpoint.address.empty()) return connection;
  auto fallback = ReplicationConnection::connect(conninfo);
  if (fallback && (*fallback)->get_endpoint() == endpoint) return fallback;
  return connection;
}

}  // namespace

Status BackupSlot::open_slot(ReplicationConnection& connection) {
  ASSIGN_OR_RETURN(is_created_, create_slot_if_missing(connection, name_));
  ASSIGN_OR_RETURN(restart_lsn_, read_slot_lsn(connection, name_));
  return {};
}

Status BackupSlot::drop_unchanged_slot(ReplicationConnection& connection) const {
  ASSIGN_OR_RETURN(const std::optional<Lsn> lsn, read_slot_lsn(connection, name_));
  if (!lsn || lsn == restart_lsn_) return drop_slot(connection, name_);
  return make_error(ErrorCode::kUnavailable,
                    "the slot is in use or on another server: restart_lsn={} expected={}", *lsn,
                    restart_lsn_.value_or(Lsn{}));
}

Status BackupSlot::create_slot() {
  ASSIGN_OR_RETURN(const auto connection, ReplicationConnection::connect(conninfo_));
  endpoint_ = connection->get_endpoint();
  RETURN_IF_ERROR(open_slot(*connection));
  if (!is_created_ && !restart_lsn_) {
    RETURN_IF_ERROR(drop_slot(*connection, name_));
    RETURN_IF_ERROR(open_slot(*connection));
  }
  if (is_created_) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "the source already has slot={0} at restart_lsn={1}, which can belong to a "
                    "renamed database or to another cluster. Import under another name, or, if no "
                    "follower needs that slot, run SELECT pg_drop_replication_slot('{0}')",
                    name_, restart_lsn_.value_or(Lsn{}));
}

void BackupSlot::drop_created_slot() const {
  if (!is_created_) return;
  const auto connection = reconnect_to_endpoint(conninfo_, endpoint_);
  log_slot_drop_failure(
      name_, connection ? drop_unchanged_slot(**connection) : Failure(connection.error()));
}

Result<BaseBackupReader> start_server_backup(const std::string& conninfo,
                                             CancellationCheck check_cancelled) {
  ASSIGN_OR_RETURN(auto connection, ReplicationConnection::connect(conninfo));
  ASSIGN_OR_RETURN(BaseBackupReader::StreamStart start, read_settings(*connection));
  ASSIGN_OR_RETURN(const ScratchDirectory directory, create_scratch_directory());
  const auto stream =
      std::make_shared<BackupStream>(std::move(connection), std::move(check_cancelled), directory);
  ASSIGN_OR_RETURN(start.start_lsn, stream->start_backup(start.checksum_algorithm));
  return BaseBackupReader::open_stream(
      *directory,
      std::make_shared<TarBackupSource>([stream] { return stream->open_next_archive(); }, directory,
                                        /*extracts_files=*/true, start.major_version),
      start);
}

}  // namespace pagestore::wal_source
