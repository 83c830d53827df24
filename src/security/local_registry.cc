#include "security/local_registry.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/parse_number.h"

namespace pagestore {
namespace {

namespace fs = std::filesystem;

// Independent of TMPDIR and HOME, which differ between the processes of one user.
std::string get_registry_path() { return fmt::format("/tmp/pagestore-{}", ::geteuid()); }

// Another user could have created the directory first.
bool is_registry_private() {
  struct stat attributes{};
  return ::lstat(get_registry_path().c_str(), &attributes) == 0 && S_ISDIR(attributes.st_mode) &&
         attributes.st_uid == ::geteuid() && (attributes.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

// Returns an empty path unless address is a port of 127.0.0.1.
fs::path get_entry_path(std::string_view address) {
  for (const std::string_view prefix : {"127.0.0.1:", "localhost:"}) {
    if (!address.starts_with(prefix)) continue;
    if (const auto port = parse_number<uint16_t>(address.substr(prefix.size()))) {
      return fs::path(get_registry_path()) / std::to_string(*port);
    }
  }
  return {};
}

}  // namespace

Status register_local_address(const std::string& address, const std::string& authority_directory) {
  ::mkdir(get_registry_path().c_str(), S_IRWXU);
  if (!is_registry_private()) {
    return make_error(ErrorCode::kIoError, "{} is not a directory of this user with mode 0700",
                      get_registry_path());
  }
  const fs::path path = get_entry_path(address);
  std::error_code error;
  if (!authority_directory.empty() && fs::read_symlink(path, error) == authority_directory)
    return {};
  fs::remove(path, error);
  if (!authority_directory.empty()) fs::create_directory_symlink(authority_directory, path, error);
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot write {}: {}", path.string(), error.message());
}

std::string find_local_authority(const std::vector<std::string>& addresses) {
  if (!is_registry_private()) return "";
  for (const std::string& address : addresses) {
    std::error_code error;
    const fs::path directory = fs::read_symlink(get_entry_path(address), error);
    if (!error && fs::exists(directory, error)) return directory;
  }
  return "";
}

ClientCredentialSources find_client_credentials(const std::vector<std::string>& addresses,
                                                ClientCredentialSources sources) {
  sources.add_defaults(ClientCredentialSources::read_environment());
  sources.add_defaults(ClientCredentialSources::locate_files(find_local_authority(addresses)));
  return sources;
}

}  // namespace pagestore
