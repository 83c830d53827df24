#include "postgres/state/backup_state.h"

#include <algorithm>

#include "base/parse_number.h"
#include "base/test_hook.h"
#include "postgres/backup_paths.h"
#include "postgres/state/backup_slru_check.h"
#include "postgres/state/control_state.h"
#include "postgres/state/imported_configuration.h"
#include "postgres/state/origin_file.h"
#include "postgres/state/slru_segments.h"
#include "postgres/state/state_file.h"
#include "postgres/state/state_pages.h"
#include "postgres/transaction_record.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

constexpr std::array kSlrus{kTransactionSlru, kOffsetSlru, kMemberSlru, kCommitTimestampSlru};

Result<Bytes> convert_whole_file(const Bytes& content) { return encode_state_file(content); }

// The stored form is the main data of the PREPARE record, which has no CRC.
Result<Bytes> convert_prepared_file(const std::string& name, uint32_t transaction_id,
                                    const Bytes& content) {
  constexpr uint32_t kMagic = 0x57F94534;
  if (content.size() >= sizeof(PrepareHeader) + sizeof(uint32_t)) {
    const auto header = load<PrepareHeader>(content.data());
    const ByteSpan data = ByteSpan(content).first(content.size() - sizeof(uint32_t));
    if (header.magic == kMagic && header.file_size == content.size() &&
        header.transaction_id == transaction_id &&
        load<uint32_t>(content.data() + data.size()) == compute_crc32c(data)) {
      return encode_state_file(data);
    }
  }
  return make_error(ErrorCode::kCorruption,
                    "pg_twophase/{} is damaged: its magic number, size={}, transaction ID or "
                    "CRC checksum is wrong",
                    name, content.size());
}

Result<Bytes> convert_status_segment(const Bytes& content) {
  Bytes pages;
  for (size_t offset = 0; offset + kStatusByteCount <= content.size(); offset += kStatusByteCount) {
    Page page{};
    std::copy_n(content.begin() + offset, kStatusByteCount, page.begin());
    pages.append(page);
  }
  return pages;
}

// Returns the names in directory that are hexadecimal numbers, with their values.
template <typename Number = uint32_t>
Result<std::map<Number, std::string>> list_numbered_files(const fs::path& directory) {
  std::map<Number, std::string> files;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory));
  for (const std::string& name : names) {
    if (const auto number = parse_number<Number>(name, 16)) files[*number] = name;
  }
  return files;
}

}  // namespace

Result<BackupStateReader> BackupStateReader::open(const BaseBackupReader& relations,
                                                  bool has_source) {
  BackupStateReader reader;
  reader.directory_ = relations.get_directory();
  reader.major_version_ = relations.get_cursor().major_version;
  reader.add_control_file(relations);
  RETURN_IF_ERROR(reader.add_slru_files());
  RETURN_IF_ERROR(reader.add_prepared_transactions());
  RETURN_IF_ERROR(reader.add_database_directories(relations));
  RETURN_IF_ERROR(reader.add_configuration_files(relations.get_source_paths(), has_source));
  if (std::error_code error; fs::exists(reader.directory_ / kOriginFilePath, error)) {
    reader.sources_.push_back({std::string(kOriginFilePath),
                               make_state_key(StateKind::kReplicationOrigins, 0),
                               parse_origin_file});
  }
  return reader;
}

void BackupStateReader::add_control_file(const BaseBackupReader& relations) {
  const auto convert =
      [directory = directory_, backup = relations.get_pending_backup(),
       end_lsn = relations.get_cursor().consistent_lsn](const Bytes& content) -> Result<Bytes> {
    ASSIGN_OR_RETURN(const ControlFile file, parse_control_file(content));
    ControlState state{.format_version = ControlState::kFormatVersion,
                       .backup_start_lsn = backup.start_lsn,
                       .consistent_lsn = end_lsn,
                       .checkpoint = file.checkpoint,
                       .parameters = file.parameters,
                       .has_checked_wal = !is_test_hook_active("defect.wal.accept_minimal_level"),
                       .imported_backup = backup};
    state.set_backup_control_content(load<ControlFileContent>(content.data()));
    // The checkpoint can precede the start or the end of tracking.
    apply_tracking_state(state);
    Page page{};
    store(page.data(), state);
    if (file.checkpoint.redo_lsn != backup.start_lsn || file.is_in_archive_recovery ||
        !check_current_slru_pages(directory, file.checkpoint, file.checkpoint,
                                  file.parameters.tracks_commit_timestamps != 0)) {
      store(&page[StoredSlruCheck::kOffset], make_stored_slru_check(directory, backup.start_lsn));
    }
    return Bytes(page);
  };
  sources_.push_back({std::string(kControlFilePath), kControlKey, convert});
}

Status BackupStateReader::add_slru_files() {
  for (const Slru& slru : kSlrus) {
    const bool has_statuses = slru.kind == StateKind::kTransactionStatus;
    const BlockNumber blocks_per_segment =
        kSlruPagesPerSegment * (has_statuses ? kStatusPagesPerSlruPage : 1);
    ASSIGN_OR_RETURN(const auto files, list_numbered_files(directory_ / slru.directory));
    for (const auto& [number, name] : files) {
      if (number > (slru.get_page_count() - 1) / kSlruPagesPerSegment) continue;
      const auto convert = [has_statuses](Bytes content) {
        // PostgreSQL cannot read a partial page either.
        content.resize(std::min<size_t>(content.size() / kPageSize, kSlruPagesPerSegment) *
                       kPageSize);
        return has_statuses ? convert_status_segment(content) : std::move(content);
      };
      sources_.push_back({fmt::format("{}/{}", slru.directory, name),
                          make_state_key(slru.kind, number * blocks_per_segment), convert});
    }
  }
  return {};
}

Status BackupStateReader::add_prepared_transactions() {
  ASSIGN_OR_RETURN(const auto files, list_numbered_files<uint64_t>(directory_ / "pg_twophase"));
  for (const auto& [full_id, name] : files) {
    const auto transaction_id = static_cast<uint32_t>(full_id);
    if (full_id != transaction_id && !get_layouts(major_version_).has_epoch_in_prepared_file_names)
      continue;
    // As in recovery. The record that has ended the transaction can precede the backup.
    const TransactionStatus status = read_transaction_status(directory_, transaction_id);
    if (status == TransactionStatus::kCommitted || status == TransactionStatus::kAborted) continue;
    sources_.push_back({"pg_twophase/" + name,
                        {make_state_relation(StateKind::kPreparedTransaction, transaction_id)},
                        std::bind_front(convert_prepared_file, name, transaction_id)});
  }
  return {};
}

Status BackupStateReader::add_database_directories(const BaseBackupReader& relations) {
  ASSIGN_OR_RETURN(const auto tablespace_oids, list_oids(directory_ / "pg_tblspc"));
  for (const uint32_t oid : tablespace_oids) {
    // The validation requires the WAL to create or drop such a tablespace.
    if (std::error_code error;
        std::ranges::count(relations.get_uncopied_tablespace_oids(), oid) != 0 ||
        (relations.has_tablespace_map() &&
         !fs::exists(directory_ / get_tablespace_path(oid, major_version_), error))) {
      continue;
    }
    sources_.push_back({get_tablespace_path(oid, major_version_),
                        {make_state_relation(StateKind::kTablespace, oid)},
                        convert_whole_file,
                        true});
  }
  ASSIGN_OR_RETURN(const auto directories,
                   list_database_directories(directory_, major_version_,
                                             relations.get_uncopied_tablespace_oids()));
  for (const DirectoryId& directory : directories) {
    std::string path =
        fmt::format("{}/{}", get_directory_path(directory, major_version_), kRelationMapFileName);
    if (std::error_code error; !fs::exists(directory_ / path, error)) continue;
    sources_.push_back({std::move(path), {make_relation_map_id(directory)}, convert_whole_file});
  }
  return {};
}

Status BackupStateReader::add_configuration_files(const BaseBackupReader::SourcePaths& source_paths,
                                                  bool has_source) {
  ASSIGN_OR_RETURN(const auto files, read_imported_configuration(directory_, major_version_,
                                                                 source_paths, has_source));
  for (uint32_t file_number = 0; const BackupFile& file : files) {
    sources_.push_back({.first_key = {make_state_relation(StateKind::kBackupFile, ++file_number)},
                        .convert = [file](const Bytes& /*content*/) {
                          return encode_state_file(encode_versioned(kBackupFileFormat, file));
                        }});
  }
  return {};
}

Result<Bytes> BackupStateReader::read_source(const Source& source) const {
  if (source.is_directory || source.path.empty()) return Bytes();
  ASSIGN_OR_RETURN(const BlockingFile file, open_backup_file(directory_, source.path));
  return read_whole_file(file);
}

Status BackupStateReader::load_source(const Source& source) {
  ASSIGN_OR_RETURN(Bytes content, read_source(source));
  ASSIGN_OR_RETURN(Bytes pages, source.convert(std::move(content)));
  unread_pages_ = {source.first_key, pad_to_pages(std::move(pages))};
  return {};
}

Result<std::optional<BaseBackupReader::PageRun>> BackupStateReader::read_run(
    size_t max_page_count) {
  auto& [key, pages] = unread_pages_;
  while (pages.empty()) {
    if (source_index_ == sources_.size()) return std::nullopt;
    RETURN_IF_ERROR(load_source(sources_[source_index_++]));
  }
  const size_t size = std::min(pages.size(), max_page_count * kPageSize);
  BaseBackupReader::PageRun run{key, pages.get_slice(0, size)};
  pages = pages.get_slice(size, pages.size() - size);
  key.block += size / kPageSize;
  block_counts_[key.get_fork_id()] = key.block;
  return run;
}

std::vector<BaseBackupReader::ForkLength> BackupStateReader::list_forks() const {
  std::vector<BaseBackupReader::ForkLength> forks;
  forks.reserve(block_counts_.size());
  for (const auto& [fork_id, block_count] : block_counts_) forks.push_back({fork_id, block_count});
  return forks;
}

}  // namespace pagestore::postgres
