// The layout, the lock and the creation of an overlay directory.
#pragma once

#include <set>

#include "base/lsn.h"
#include "base/since.h"
#include "fuse/file_owner.h"
#include "mount/inherited_segment.h"
#include "postgres/data_directory.h"

namespace pagestore::mount {

struct InheritedFork {
  ForkId fork_id;
  BlockNumber block_count = 0;
};

// Distinguishes databases of the same name, also in different clusters.
struct DatabaseIdentity {
  uint64_t database_id = 0;
  uint64_t system_identifier = 0;
  Lsn backup_start_lsn;

  friend bool operator==(const DatabaseIdentity&, const DatabaseIdentity&) = default;
};

// What an overlay was created from. Changes only in upgrade_format and store_missing_name.
struct OverlayDescription {
  // Returns the nonempty segments of forks, with consecutive bitmap offsets.
  [[nodiscard]] std::vector<SegmentOrigin> list_segments() const;
  // Returns the path within the data directory.
  [[nodiscard]] std::string make_segment_path(const SegmentOrigin& origin) const;
  // Returns the size without checksums.
  [[nodiscard]] uint64_t get_bitmap_size() const;

  DatabaseIdentity database;
  std::string target_option;  // The option of the command that was resolved to lsn.
  Lsn lsn;
  uint32_t timeline = 0;
  std::vector<InheritedFork> forks;
  std::string database_name;         // Empty in version 1.
  bool has_bitmap_checksums = true;  // False in version 1.
  Since<6, uint16_t> major_version;  // Of PostgreSQL. 0 stands for 15.
};

class OverlayDirectory {
 public:
  // Creates the directory if it is missing, and locks it while any copy of the result exists.
  // Returns kConflict if another process has the lock.
  static Result<OverlayDirectory> lock(const std::filesystem::path& path);

  // Returns nullopt if no creation has finished.
  Result<std::optional<OverlayDescription>> read_description() const;

  // Returns true if every page is local and durable. Returns kConflict if the data directory has a
  // pg_control although it has holes.
  Result<bool> is_complete() const;

  // Removes the remains of an interrupted creation, and returns the writer of the data directory.
  // Returns kAlreadyExists if the directory has any other content.
  Result<postgres::DataDirectoryWriter> start_creation(uint16_t major_version) const;
  // Stores the keys that the page repairs have skipped. Precedes finish_creation.
  Status write_unchecked_keys(const std::set<PageKey>& keys) const;
  Result<std::set<PageKey>> read_unchecked_keys() const;
  // The caller has written the data directory except pg_control, with holes for description.forks.
  Status finish_creation(const OverlayDescription& description, ByteSpan control_file,
                         const fuse::FileOwner& owner) const;

  // Converts an overlay of version 1, and adds the checksums to its bitmap. Afterwards, also after
  // a failure, only read_description tells the format of the bitmap.
  Status upgrade_format(OverlayDescription description) const;
  // A conversion without the cluster cannot verify the name, and so stores none.
  Status store_missing_name(const std::string& database_name) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_data_path() const { return path_ / "data"; }
  [[nodiscard]] std::filesystem::path get_bitmap_path() const { return path_ / "bitmap"; }
  // pg_control stays outside of the data directory while that has holes, so that PostgreSQL does
  // not start on it directly.
  [[nodiscard]] std::filesystem::path get_control_path() const { return path_ / "pg_control"; }

  Status sync_entries() const;
  Status sync_file_system() const;

 private:
  OverlayDirectory(std::filesystem::path path, std::shared_ptr<SystemFile> handle)
      : path_(std::move(path)), handle_(std::move(handle)) {}

  // Returns the path of an existing file with a block that is not local.
  Result<std::optional<std::string>> find_incomplete_segment() const;
  Status replace_file(const std::filesystem::path& path, ByteSpan content) const;

  std::filesystem::path path_;
  std::shared_ptr<SystemFile> handle_;
};

}  // namespace pagestore::mount
