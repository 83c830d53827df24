#include "postgres/backup_configuration.h"

#include <absl/strings/ascii.h>

#include <set>

#include "base/blocking_file.h"
#include "postgres/backup_paths.h"
#include "postgres/state/detached_configuration.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

struct Search {
  fs::path directory;
  std::set<fs::path> visited_paths;
  std::optional<bool> value;  // Is reset by a file that the backup lacks.
};

// PostgreSQL accepts every unique prefix.
bool is_true(const std::string& value) {
  const std::string text = absl::AsciiStrToLower(value);
  return text == "on" || text == "1" ||
         (!text.empty() && (std::string_view("true").starts_with(text) ||
                            std::string_view("yes").starts_with(text)));
}

// NOLINTNEXTLINE(misc-no-recursion): kMaxIncludeDepth bounds the depth.
Status search_file(Search& search, const fs::path& path, int depth) {
  if (depth > kMaxIncludeDepth || !search.visited_paths.insert(path).second) return {};
  if (!check_inside_backup(search.directory, path)) {
    search.value.reset();
    return {};
  }
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(search.directory / path));
  for (const ConfigurationLine& line : parse_configuration_lines(to_text(content))) {
    if (line.name == "wal_log_hints") search.value = is_true(line.value);
    ASSIGN_OR_RETURN(const auto paths, list_included_files(search.directory, path, line));
    if (!paths) search.value.reset();
    for (const fs::path& included_path : paths.value_or(std::vector<fs::path>())) {
      RETURN_IF_ERROR(search_file(search, included_path.lexically_normal(), depth + 1));
    }
  }
  return {};
}

}  // namespace

Result<bool> read_wal_log_hints(const fs::path& directory, const BackupLabel& label,
                                const ControlFile& control_file) {
  // pg_control of a primary also shows a value from its command line.
  Search search{.directory = directory,
                .value = !label.is_from_standby && control_file.has_wal_log_hints};
  RETURN_IF_ERROR(search_file(search, "postgresql.conf", 0));
  if (std::error_code error; fs::exists(directory / "postgresql.auto.conf", error)) {
    RETURN_IF_ERROR(search_file(search, "postgresql.auto.conf", 0));
  }
  return search.value.value_or(control_file.has_wal_log_hints);
}

}  // namespace pagestore::postgres
