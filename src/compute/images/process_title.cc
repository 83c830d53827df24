#include "compute/images/process_title.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <vector>

namespace pagestore::compute {

// The format is "postgres: [CLUSTER_NAME: ]TYPE [USER [DATABASE] HOST] [ACTIVITY]".
ProcessKind parse_process_title(std::string_view title) {
  constexpr std::string_view kSenderType = ": walsender ";
  const std::string text = std::string(title) + " ";
  if (const size_t offset = text.find(kSenderType); offset != std::string::npos) {
    const std::vector<std::string> words =
        absl::StrSplit(text.substr(offset + kSenderType.size()), ' ');
    const bool lacks_database =
        words.size() > 1 && (words[1] == "[local]" || words[1].ends_with(')'));
    if (text.find(" streaming ") != std::string::npos) return ProcessKind::kStreamingWalSender;
    return lacks_database ? ProcessKind::kWalSenderWithoutDatabase
                          : ProcessKind::kWalSenderWithDatabase;
  }
  const auto has_type = [&text](const char* suffix) {
    return absl::EndsWith(absl::StripTrailingAsciiWhitespace(text), suffix);
  };
  if (has_type(": checkpointer")) return ProcessKind::kCheckpointer;
  if (has_type(": autovacuum launcher") || has_type(": logical replication launcher"))
    return ProcessKind::kLauncher;
  if (text.find(": autovacuum worker ") != std::string::npos) return ProcessKind::kAutovacuumWorker;
  // A session of a user with that name has a HOST, which is "[local]" or ends with "(PORT)".
  const size_t offset = text.find(": startup ");
  return offset != std::string::npos && text.find_first_of("[(", offset) == std::string::npos
             ? ProcessKind::kStartup
             : ProcessKind::kOther;
}

ProcessKind read_process_kind(pid_t process_id) {
  std::string title;
  std::ifstream file(fmt::format("/proc/{}/cmdline", process_id));
  std::getline(file, title, '\0');
  return parse_process_title(title);
}

}  // namespace pagestore::compute
