// Base backups that consist of tar archives.
#pragma once

#include "postgres/base_backup.h"
#include "wal_source/tar_reader.h"

namespace pagestore::wal_source {

// Is called during long operations, which fail with its error.
using CancellationCheck = std::function<Status()>;

// A private directory in TMPDIR, which is removed with the last reference.
using ScratchDirectory = std::shared_ptr<const std::filesystem::path>;
Result<ScratchDirectory> create_scratch_directory();

// Returns the relation files of the archives base.tar, OID.tar and pg_wal.tar.
class TarBackupSource final : public postgres::RelationFileSource {
 public:
  // Returns null after the last archive.
  using ArchiveOpener = std::function<Result<std::unique_ptr<TarReader>>()>;

  // With extracts_files, it builds a plain-format backup in directory as it reads, in which each
  // relation file is a hole. Without major_version, the tablespace directories of all versions have
  // relation files.
  TarBackupSource(ArchiveOpener open_next_archive, ScratchDirectory directory, bool extracts_files,
                  std::optional<uint16_t> major_version = std::nullopt)
      : open_next_archive_(std::move(open_next_archive)),
        directory_(std::move(directory)),
        extracts_files_(extracts_files),
        major_version_(major_version) {}

  Result<std::optional<postgres::ForkSegment>> open_next_file() override;
  Status read_bytes(MutableByteSpan bytes) override { return archive_->read_bytes(bytes); }

 private:
  [[nodiscard]] std::optional<postgres::ForkSegment> parse_entry_path(std::string_view path) const;
  Status extract_entry(const TarReader::Entry& entry, const std::filesystem::path& relative_path,
                       bool is_hole);

  const ArchiveOpener open_next_archive_;
  const ScratchDirectory directory_;
  const bool extracts_files_;
  const std::optional<uint16_t> major_version_;
  std::unique_ptr<TarReader> archive_;
};

// Opens a pg_basebackup of either format. Reads the archives of a tar backup once, to extract all
// but the relation files; the result reads them again.
Result<postgres::BaseBackupReader> open_backup_directory(const std::filesystem::path& directory,
                                                         const CancellationCheck& check_cancelled);

}  // namespace pagestore::wal_source
