#include "compute/standby_files.h"

#include "base/blocking_file.h"
#include "base/log.h"
#include "compute/files/path_rules.h"
#include "postgres/state/origin_file.h"
#include "postgres/state/restored_settings.h"
#include "postgres/state/slru_segments.h"

namespace pagestore::compute {
namespace {

namespace fs = std::filesystem;
using namespace postgres;

constexpr size_t kSegmentBytes = kSlruPagesPerSegment * kPageSize;
// Is the first entry that a backup reads, and appears in its error.
constexpr const char* kBackupGuardName = "BACKUP_NEEDS_LATER_CHECKPOINT";

class BackupGuard final : public FileContent {
 public:
  BackupGuard() : FileContent(0) {}

  [[nodiscard]] bool needs_direct_writes() const override { return true; }
  Task<Reply<>> write_bytes(uint64_t /*offset*/, Buffer /*bytes*/) override {
    co_return ErrorReply(std::errc::operation_not_permitted);
  }
  Task<Reply<>> set_size(uint64_t /*size*/) override {
    co_return ErrorReply(std::errc::operation_not_permitted);
  }

 private:
  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber /*first_block*/,
                                                BlockNumber /*block_count*/) override {
    co_return std::vector<Buffer>();
  }
};

Status append_setting(const DataDirectoryWriter& writer, std::string_view name,
                      std::string_view value) {
  ASSIGN_OR_RETURN(const Bytes content,
                   read_whole_file(writer.get_directory() / kAutomaticSettingsPath));
  return writer.write_file(kAutomaticSettingsPath,
                           to_bytes(fmt::format("\n{} = {}\n", name, value)), content.size());
}

// The WAL does not record the primary's limit of replication origins.
Status raise_origin_limit(const DataDirectoryWriter& writer) {
  const Result<Bytes> origins = read_whole_file(writer.get_directory() / kOriginFilePath);
  if (!origins && origins.error().code != ErrorCode::kNotFound) return Failure(origins.error());
  const size_t limit = (origins ? count_origins(*origins) : 0) + kSpareOriginCount;
  const std::string_view name = get_layouts(writer.get_major_version()).origin_limit_setting;
  ASSIGN_OR_RETURN(const DetachedSettings settings, detach_configuration(writer));
  if (const auto entry = settings.values.find(name);
      entry != settings.values.end() && std::strtoull(entry->second.c_str(), nullptr, 0) >= limit) {
    return {};
  }
  return append_setting(writer, name, std::to_string(limit));
}

Task<Result<Bytes>> load_padded_segment(DeferredFile file) {
  CO_ASSIGN_OR_RETURN(Bytes content, co_await file.load_content());
  if (content.size() == file.size)
    std::fill_n(content.extend(kSegmentBytes - file.size), kSegmentBytes - file.size, 0);
  co_return content;
}

// PostgreSQL creates the pages of a multixact with earlier records than the one that uses them.
// Recovery tolerates a missing file, but not a short one.
Status pad_multixact_segments(const DataDirectoryWriter& writer, std::vector<DeferredFile>& files) {
  bool has_deferred_offsets = false;
  for (DeferredFile& file : files) {
    const bool has_offsets = file.path.starts_with(kOffsetSlru.directory);
    has_deferred_offsets |= has_offsets;
    if (has_offsets || file.path.starts_with(kMemberSlru.directory))
      file = {file.path, kSegmentBytes, std::bind_front(load_padded_segment, file)};
  }
  if (has_deferred_offsets) return {};
  std::error_code error;
  for (fs::directory_iterator entry(writer.get_directory() / kOffsetSlru.directory, error), end;
       !error && entry != end; entry.increment(error)) {
    fs::resize_file(entry->path(), kSegmentBytes, error);
    if (error) break;
  }
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot extend the files of {}: {}", kOffsetSlru.directory,
                    error.message());
}

}  // namespace

Status complete_standby_files(const DataDirectoryWriter& writer, const RecoveryStart& start,
                              StartupState& state) {
  // CREATE DATABASE logs its directory before the relation map, without which a restore omits it.
  const uint16_t major_version = writer.get_major_version();
  for (const DirectoryId& directory : start.mapped_directories) {
    RETURN_IF_ERROR(writer.write_file(get_directory_path(directory, major_version) + "/PG_VERSION",
                                      to_bytes(format_version_file(major_version))));
  }
  RETURN_IF_ERROR(raise_origin_limit(writer));
  // A base backup of the replica needs it too.
  if (!start.patches.empty())
    RETURN_IF_ERROR(append_setting(writer, "allow_in_place_tablespaces", "on"));
  return pad_multixact_segments(writer, state.deferred_files);
}

void update_backup_guard(FileTree& tree, const RecoveryStart& start, Lsn restart_lsn) {
  const bool is_needed = start.patches.lower_bound(restart_lsn) != start.patches.end();
  if (is_needed == (tree.find_node(kBackupGuardName) != nullptr)) return;
  if (is_needed) {
    tree.add_file(kBackupGuardName, std::make_shared<BackupGuard>());
    tree.find_node(kBackupGuardName)->mode = S_IFREG;  // The kernel refuses to open it.
    log_warning("backups_refused",
                {{"cause", "a backup could not replay a CREATE TABLESPACE with a location"},
                 {"remedy", "run CHECKPOINT on the primary, and then on the replica"}});
  } else {
    tree.remove_entry(tree.get_node(fuse::kRootNodeId), kBackupGuardName);
  }
}

}  // namespace pagestore::compute
