#include "postgres/data_directory.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/blocking_file.h"
#include "base/parse_number.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kDefaultTablespaceOid = 1663;
constexpr uint32_t kGlobalTablespaceOid = 1664;
constexpr uint32_t kMaxSegmentNumber = kSizeBlock / kBlocksPerSegment;

// Removes the text up to and including the first separator from text, and returns that prefix.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

uint32_t take_number(std::string_view& text, char separator) {
  return parse_number<uint32_t>(take_field(text, separator)).value_or(0);
}

Status create_directory_tree(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot create directory {}: {}", directory.string(),
                    error.message());
}

// NOLINTNEXTLINE(misc-no-recursion): the length limit of a path bounds the depth.
Status sync_tree(const fs::path& path) {
  if (std::error_code error; fs::is_directory(path, error)) {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(path));
    for (const std::string& name : names) RETURN_IF_ERROR(sync_tree(path / name));
  }
  ASSIGN_OR_RETURN(const auto file, BlockingFile::open(path));
  return file.sync_data();
}

}  // namespace

std::string get_tablespace_path(uint32_t tablespace_oid, uint16_t major_version) {
  if (tablespace_oid == kDefaultTablespaceOid) return "base";
  return fmt::format("pg_tblspc/{}/PG_{}_{}", tablespace_oid, major_version,
                     get_layouts(major_version).catalog_version);
}

std::string get_directory_path(const DirectoryId& directory, uint16_t major_version) {
  if (directory == DirectoryId{kGlobalTablespaceOid, 0}) return "global";
  return fmt::format("{}/{}", get_tablespace_path(directory.tablespace_oid, major_version),
                     directory.database_oid);
}

bool has_versioned_path(const DirectoryId& directory) {
  return directory.tablespace_oid != kDefaultTablespaceOid &&
         directory != DirectoryId{kGlobalTablespaceOid, 0};
}

std::string format_version_file(uint16_t major_version) {
  return fmt::format("{}\n", major_version);
}

Result<uint16_t> read_version_file(const fs::path& data_directory) {
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(data_directory / "PG_VERSION"));
  const std::string_view text = to_text(content).substr(0, to_text(content).find_first_of("\r\n"));
  const uint16_t major_version = parse_number<uint16_t>(text).value_or(0);
  if (is_supported_version(major_version)) return major_version;
  return make_error(ErrorCode::kInvalidArgument, "{} is from PostgreSQL {}; {}",
                    data_directory.string(), text, describe_supported_versions());
}

Result<std::vector<uint32_t>> list_oids(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory));
  std::vector<uint32_t> oids;
  for (const std::string& name : names) {
    if (const auto oid = parse_number<uint32_t>(name)) oids.push_back(*oid);
  }
  return oids;
}

Result<std::vector<DirectoryId>> list_database_directories(
    const fs::path& data_directory, uint16_t major_version,
    std::span<const uint32_t> skipped_tablespace_oids) {
  ASSIGN_OR_RETURN(std::vector<uint32_t> tablespace_oids, list_oids(data_directory / "pg_tblspc"));
  for (const uint32_t oid : skipped_tablespace_oids) std::erase(tablespace_oids, oid);
  tablespace_oids.push_back(kDefaultTablespaceOid);
  std::vector<DirectoryId> directories{{kGlobalTablespaceOid, 0}};
  for (const uint32_t tablespace_oid : tablespace_oids) {
    // A tablespace can be dropped before the backup copies it. A manifest reveals any lost file,
    // and an import calls check_missing_tablespaces for a backup with a tablespace_map.
    if (std::error_code error;
        (fs::exists(data_directory / "backup_manifest", error) ||
         fs::exists(data_directory / "tablespace_map", error)) &&
        !fs::exists(data_directory / get_tablespace_path(tablespace_oid, major_version), error) &&
        !error) {
      continue;
    }
    ASSIGN_OR_RETURN(
        const std::vector<uint32_t> database_oids,
        list_oids(data_directory / get_tablespace_path(tablespace_oid, major_version)));
    for (const uint32_t oid : database_oids) directories.push_back({tablespace_oid, oid});
  }
  return directories;
}

std::string get_segment_path(const ForkSegment& segment, uint16_t major_version) {
  const auto& [relation, fork] = segment.fork_id;
  std::string path = fmt::format("{}/{}", get_directory_path(relation.directory, major_version),
                                 relation.relation_number);
  if (fork != Fork::kMain) path += fmt::format("_{}", fork);
  if (segment.segment_number != 0) path += fmt::format(".{}", segment.segment_number);
  return path;
}

std::optional<ForkSegment> parse_segment_path(std::string_view relative_path,
                                              uint16_t major_version) {
  // Reads the fields leniently, and accepts them only if they reproduce the path.
  std::string_view rest = relative_path;
  ForkSegment segment;
  RelationId& relation = segment.fork_id.relation;
  if (const std::string_view root = take_field(rest, '/'); root == "global") {
    relation.directory = {kGlobalTablespaceOid, 0};
  } else if (root == "base") {
    relation.directory = {kDefaultTablespaceOid, take_number(rest, '/')};
  } else {
    relation.directory.tablespace_oid = take_number(rest, '/');
    take_field(rest, '/');
    relation.directory.database_oid = take_number(rest, '/');
  }
  std::string_view stem = take_field(rest, '.');
  segment.segment_number = take_number(rest, '.');
  relation.relation_number = take_number(stem, '_');
  if (!stem.empty()) segment.fork_id.fork = parse_fork(stem).value_or(Fork::kMain);
  if (segment.segment_number > kMaxSegmentNumber ||
      get_segment_path(segment, major_version) != relative_path) {
    return std::nullopt;
  }
  return segment;
}

Result<std::vector<ForkSegment>> list_fork_segments(
    const fs::path& data_directory, uint16_t major_version,
    std::span<const uint32_t> skipped_tablespace_oids) {
  ASSIGN_OR_RETURN(const auto directories, list_database_directories(data_directory, major_version,
                                                                     skipped_tablespace_oids));
  std::vector<ForkSegment> segments;
  for (const DirectoryId& directory : directories) {
    const std::string prefix = get_directory_path(directory, major_version) + "/";
    ASSIGN_OR_RETURN(const auto names, list_file_names(data_directory / prefix));
    for (const std::string& name : names) {
      if (const auto segment = parse_segment_path(prefix + name, major_version))
        segments.push_back(*segment);
    }
  }
  std::ranges::sort(segments);
  return segments;
}

Result<DataDirectoryWriter> DataDirectoryWriter::create(const fs::path& directory,
                                                        uint16_t major_version) {
  RETURN_IF_ERROR(create_directory_tree(directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory));
  if (!names.empty()) {
    return make_error(ErrorCode::kAlreadyExists, "output directory {} is not empty: it contains {}",
                      directory.string(), names.front());
  }
  ASSIGN_OR_RETURN(auto handle, BlockingFile::open(directory));
  return DataDirectoryWriter(std::move(handle), major_version);
}

Result<DataDirectoryWriter> DataDirectoryWriter::create_private(const fs::path& directory,
                                                                uint16_t major_version) {
  ::umask(S_IRWXG | S_IRWXO);
  ASSIGN_OR_RETURN(auto writer, create(directory, major_version));
  std::error_code error;
  fs::permissions(directory, fs::perms::owner_all, error);
  if (!error) return writer;
  return make_error(ErrorCode::kIoError, "cannot set mode 0700 on {}: {}", directory.string(),
                    error.message());
}

Status DataDirectoryWriter::create_fork(const ForkId& fork_id, BlockNumber block_count) const {
  RETURN_IF_ERROR(create_directory_tree(
      directory_ / get_directory_path(fork_id.relation.directory, major_version_)));
  ForkSegment segment{fork_id, 0};
  do {
    const BlockNumber segment_block_count = std::min(block_count, kBlocksPerSegment);
    ASSIGN_OR_RETURN(const auto file,
                     BlockingFile::open(directory_ / get_segment_path(segment, major_version_),
                                        O_WRONLY | O_CREAT));
    RETURN_IF_ERROR(file.set_size(segment_block_count * kPageSize));
    block_count -= segment_block_count;
    ++segment.segment_number;
  } while (block_count != 0);
  return {};
}

Status DataDirectoryWriter::write_pages(const PageKey& first_key, ByteSpan pages) const {
  ForkSegment segment{first_key.get_fork_id(), first_key.block / kBlocksPerSegment};
  size_t offset = first_key.block % kBlocksPerSegment * kPageSize;
  for (; !pages.empty(); ++segment.segment_number, offset = 0) {
    const size_t size = std::min(pages.size(), kBlocksPerSegment * kPageSize - offset);
    ASSIGN_OR_RETURN(
        const auto file,
        BlockingFile::open(directory_ / get_segment_path(segment, major_version_), O_WRONLY));
    RETURN_IF_ERROR(file.write_at(offset, pages.first(size)));
    pages = pages.subspan(size);
  }
  return {};
}

Status DataDirectoryWriter::copy_init_fork(const RelationId& relation,
                                           BlockNumber block_count) const {
  const uint32_t last_segment_number = (std::max(block_count, 1U) - 1) / kBlocksPerSegment;
  for (uint32_t number = 0; number <= last_segment_number; ++number) {
    const fs::path target =
        directory_ / get_segment_path({{relation, Fork::kMain}, number}, major_version_);
    std::error_code error;
    fs::copy_file(directory_ / get_segment_path({{relation, Fork::kInit}, number}, major_version_),
                  target, fs::copy_options::overwrite_existing, error);
    if (error) {
      return make_error(ErrorCode::kIoError, "cannot copy the init fork to {}: {}", target.string(),
                        error.message());
    }
  }
  return {};
}

Status DataDirectoryWriter::create_directory(std::string_view relative_path) const {
  return create_directory_tree(directory_ / relative_path);
}

Status DataDirectoryWriter::write_file(std::string_view relative_path, ByteSpan content,
                                       uint64_t offset) const {
  const fs::path path = directory_ / relative_path;
  RETURN_IF_ERROR(create_directory_tree(path.parent_path()));
  ASSIGN_OR_RETURN(const auto file, BlockingFile::open(path, O_WRONLY | O_CREAT));
  return file.write_at(offset, content);
}

Status DataDirectoryWriter::sync() const {
  // The kernel does not pass syncfs(2) to a FUSE server.
  if (struct statfs statistics{};
      ::statfs(directory_.c_str(), &statistics) != 0 || statistics.f_type == FUSE_SUPER_MAGIC) {
    RETURN_IF_ERROR(sync_tree(directory_));
  }
  return handle_->sync_file_system();
}

}  // namespace pagestore::postgres
