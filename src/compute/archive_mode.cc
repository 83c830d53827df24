#include "compute/archive_mode.h"

#include <absl/strings/ascii.h>

#include "compute/files/path_rules.h"
#include "compute/postgres_command.h"
#include "postgres/state/configuration_line.h"

namespace pagestore::compute {
namespace {

constexpr std::string_view kAlternative = "archive with pg_receivewal from `pagestore wal serve`";

}  // namespace

Task<Status> check_archive_mode(const ComputeContext& context, std::vector<std::string> command) {
  CO_ASSIGN_OR_RETURN(
      const ChildProcess query,
      start_setting_query(std::move(command), "archive_mode", context.options.owner));
  while (!query.has_exited()) co_await sleep_for(context.runtime, 1ms);
  const Result<std::string> value = query.wait_for_output();
  // The server reports an invalid configuration itself. A standby archives only with "always".
  if (!value || *value == "off" || (*value == "on" && context.options.is_read_only)) co_return {};
  co_return make_error(
      ErrorCode::kInvalidArgument,
      "a compute refuses archive_mode={}, because the archive would have a gap after "
      "each replacement; pass `-c archive_mode=off` after --, run ALTER SYSTEM RESET "
      "archive_mode if that has set it, and {}",
      *value, kAlternative);
}

fuse::Reply<> check_archive_mode_setting(std::string_view content) {
  std::string value = "off";
  for (const postgres::ConfigurationLine& line : postgres::parse_configuration_lines(content)) {
    if (line.name == "archive_mode") value = absl::AsciiStrToLower(line.value);
  }
  if (value == "off" || value == "false" || value == "no" || value == "0") return {};
  return refuse_change(fmt::format("the archiver's progress with archive_mode={}", value),
                       kAlternative);
}

}  // namespace pagestore::compute
