// Where a PostgreSQL data directory keeps relation forks.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/blocking_file.h"
#include "base/bytes.h"
#include "base/page_key.h"
#include "postgres/version_layouts.h"

namespace pagestore::postgres {

constexpr BlockNumber kBlocksPerSegment = kGiB / kPageSize;

constexpr std::string_view kRelationMapFileName = "pg_filenode.map";

// Returns the directory that holds the tablespace's database directories, and one of those. Both
// paths are relative to the data directory. major_version is part of a tablespace's path.
[[nodiscard]] std::string get_tablespace_path(uint32_t tablespace_oid, uint16_t major_version);
[[nodiscard]] std::string get_directory_path(const DirectoryId& directory, uint16_t major_version);
[[nodiscard]] bool has_versioned_path(const DirectoryId& directory);

// Returns the content of PG_VERSION.
[[nodiscard]] std::string format_version_file(uint16_t major_version);
// Returns kInvalidArgument if PG_VERSION in data_directory has no supported version.
Result<uint16_t> read_version_file(const std::filesystem::path& data_directory);

// Returns the names in directory that are OIDs.
Result<std::vector<uint32_t>> list_oids(const std::filesystem::path& directory);

// Returns the directory global and the database directories of all other tablespaces than
// skipped_tablespace_oids.
Result<std::vector<DirectoryId>> list_database_directories(
    const std::filesystem::path& data_directory, uint16_t major_version,
    std::span<const uint32_t> skipped_tablespace_oids);

// One file of a fork.
struct ForkSegment {
  ForkId fork_id;
  uint32_t segment_number = 0;

  friend constexpr auto operator<=>(const ForkSegment&, const ForkSegment&) = default;
};

// Returns the path relative to the data directory, for example "base/5/16384_vm.1".
[[nodiscard]] std::string get_segment_path(const ForkSegment& segment, uint16_t major_version);

// The inverse of get_segment_path. Returns nullopt for any other path, such as that of a temporary
// relation.
[[nodiscard]] std::optional<ForkSegment> parse_segment_path(std::string_view relative_path,
                                                            uint16_t major_version);

// Returns the files of permanent and unlogged relations in ascending order. Follows tablespace
// links.
Result<std::vector<ForkSegment>> list_fork_segments(
    const std::filesystem::path& data_directory, uint16_t major_version,
    std::span<const uint32_t> skipped_tablespace_oids);

// Writes forks into a new directory. A tablespace becomes a directory in pg_tblspc, not a link.
// Thread-safe.
class DataDirectoryWriter {
 public:
  // Creates directory if it is missing. Returns kAlreadyExists if it is not empty.
  static Result<DataDirectoryWriter> create(const std::filesystem::path& directory,
                                            uint16_t major_version);
  // Also sets mode 0700 on directory, and the umask of the process to 0077.
  static Result<DataDirectoryWriter> create_private(const std::filesystem::path& directory,
                                                    uint16_t major_version);

  // Creates the files of the fork, filled with zeros.
  Status create_fork(const ForkId& fork_id, BlockNumber block_count) const;

  // Writes consecutive pages of a fork that has been created.
  Status write_pages(const PageKey& first_key, ByteSpan pages) const;

  // Creates the main fork of an unlogged relation from its init fork, as the end of recovery does.
  Status copy_init_fork(const RelationId& relation, BlockNumber block_count) const;

  // Both create the missing parents. write_file keeps the other bytes of an existing file.
  Status create_directory(std::string_view relative_path) const;
  Status write_file(std::string_view relative_path, ByteSpan content, uint64_t offset = 0) const;

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] uint16_t get_major_version() const { return major_version_; }

  // Makes everything that has been written durable.
  Status sync() const;

 private:
  DataDirectoryWriter(BlockingFile handle, uint16_t major_version)
      : directory_(handle.get_path()),
        major_version_(major_version),
        handle_(std::make_shared<BlockingFile>(std::move(handle))) {}

  std::filesystem::path directory_;
  uint16_t major_version_;
  // Is opened before the first write: syncfs(2) does not report to a later descriptor the errors
  // that it has reported to another process.
  std::shared_ptr<const BlockingFile> handle_;
};

}  // namespace pagestore::postgres
