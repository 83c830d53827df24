// `database create --initdb`: a base backup of a new PostgreSQL cluster.
#pragma once

#include "cli/arguments.h"
#include "client/database.h"
#include "fuse/file_owner.h"
#include "wal_source/tar_backup.h"

namespace pagestore {

class InitdbSource {
 public:
  void declare_arguments(ArgumentList& arguments);
  Status check_usage();
  [[nodiscard]] bool is_selected() const { return is_selected_; }

  // Runs initdb, and returns the directory of a base backup of its result, with WAL. That directory
  // is removed with this object.
  Result<std::filesystem::path> create_base_backup();

  // Appends the WAL of that backup to database, which has imported it, and waits for its
  // validation.
  Task<Status> append_backup_wal(Runtime& runtime, Database& database) const;

 private:
  bool is_selected_ = false;
  std::vector<std::string> initdb_options_;
  std::optional<std::string> bin_directory_;
  std::optional<std::string> owner_name_;
  fuse::FileOwner owner_;
  wal_source::ScratchDirectory directory_;
};

}  // namespace pagestore
