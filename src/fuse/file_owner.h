// The user who owns the files of a mount.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace pagestore::fuse {

struct FileOwner {
  // user is a name or a numeric ID; the default is the user of the process. Only root may name
  // another user.
  static Result<FileOwner> find(const std::optional<std::string>& user);

  [[nodiscard]] bool is_process_user() const;
  [[nodiscard]] bool owns_file(const std::filesystem::path& path) const;
  // Changes the owner of directory and of everything in it.
  Status take_ownership(const std::filesystem::path& directory) const;

  uid_t user_id = 0;
  gid_t group_id = 0;
};

// While it exists, the calling thread accesses files with the permissions of owner and none of
// root's. Threads that it starts meanwhile keep that identity.
class FileOwnerScope {
 public:
  explicit FileOwnerScope(const FileOwner& owner);
  FileOwnerScope(const FileOwnerScope&) = delete;
  ~FileOwnerScope();

 private:
  std::optional<std::vector<gid_t>> previous_groups_;
};

}  // namespace pagestore::fuse
