#include "fuse/file_owner.h"

#include <pwd.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/parse_number.h"

namespace pagestore::fuse {
namespace {

// The C library's setgroups would change every thread.
void set_thread_identity(uid_t user_id, gid_t group_id, const std::vector<gid_t>& groups) {
  ::syscall(SYS_setgroups, groups.size(), groups.data());
  ::setfsgid(group_id);
  ::setfsuid(user_id);
  // setfsuid reports no error. It returns the previous ID.
  CHECK(static_cast<uid_t>(::setfsuid(user_id)) == user_id, "user_id={} needs CAP_SETUID", user_id);
}

}  // namespace

Result<FileOwner> FileOwner::find(const std::optional<std::string>& user) {
  if (!user) return FileOwner{::geteuid(), ::getegid()};
  const passwd* entry = ::getpwnam(user->c_str());
  if (const auto id = parse_number<uid_t>(*user); entry == nullptr && id) entry = ::getpwuid(*id);
  if (entry == nullptr) return make_error(ErrorCode::kNotFound, "owner='{}' is no user", *user);
  const FileOwner owner{entry->pw_uid, entry->pw_gid};
  if (owner.is_process_user() || ::geteuid() == 0) return owner;
  return make_error(ErrorCode::kPermissionDenied, "only root can act for owner='{}'", *user);
}

bool FileOwner::is_process_user() const { return user_id == ::geteuid(); }

bool FileOwner::owns_file(const std::filesystem::path& path) const {
  struct stat attributes{};
  return ::stat(path.c_str(), &attributes) == 0 && attributes.st_uid == user_id;
}

Status FileOwner::take_ownership(const std::filesystem::path& directory) const {
  if (is_process_user()) return {};
  const auto change_owner = [this](const std::filesystem::path& path) -> Status {
    if (::lchown(path.c_str(), user_id, group_id) == 0) return {};
    return make_error(ErrorCode::kIoError, "cannot change the owner of {}: {}", path.native(),
                      std::generic_category().message(errno));
  };
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    RETURN_IF_ERROR(change_owner(entry->path()));
  }
  if (!error) return change_owner(directory);
  return make_error(ErrorCode::kIoError, "cannot change the owner of {}: {}", directory.native(),
                    error.message());
}

FileOwnerScope::FileOwnerScope(const FileOwner& owner) {
  if (owner.is_process_user()) return;
  std::vector<gid_t>& groups = previous_groups_.emplace(::getgroups(0, nullptr));
  CHECK(::getgroups(groups.size(), groups.data()) >= 0);
  set_thread_identity(owner.user_id, owner.group_id, {});
}

FileOwnerScope::~FileOwnerScope() {
  if (previous_groups_) set_thread_identity(::geteuid(), ::getegid(), *previous_groups_);
}

}  // namespace pagestore::fuse
