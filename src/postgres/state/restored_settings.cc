#include "postgres/state/restored_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

constexpr std::array kLimitNames{"max_connections", "max_worker_processes", "max_wal_senders",
                                 "max_prepared_transactions", "max_locks_per_transaction"};
constexpr std::array kWalLevelNames{"minimal", "replica", "logical"};

// Returns one line for each parameter, in a fixed order.
std::vector<std::string> format_parameters(const ServerParameters& parameters) {
  const size_t wal_level = std::min<size_t>(parameters.wal_level, kWalLevelNames.size() - 1);
  std::vector<std::string> lines{
      fmt::format("wal_level = {}\n", kWalLevelNames[wal_level]),
      fmt::format("wal_log_hints = {}\n", parameters.has_wal_log_hints != 0),
      fmt::format("track_commit_timestamp = {}\n", parameters.tracks_commit_timestamps != 0)};
  for (size_t index = 0; index < kLimitNames.size(); ++index) {
    lines.push_back(fmt::format("{} = {}\n", kLimitNames[index], parameters.limits[index]));
  }
  return lines;
}

Status write_if_missing(const DataDirectoryWriter& writer, std::string_view name,
                        std::string_view content) {
  if (std::error_code error; exists(writer.get_directory() / name, error)) return {};
  return writer.write_file(
      name, to_bytes(fmt::format("# Written by pagestore restore; the base backup has no {}.\n{}",
                                 name, content)));
}

Status append_automatic_settings(const DataDirectoryWriter& writer, std::string_view settings) {
  constexpr std::string_view kName = "postgresql.auto.conf";
  RETURN_IF_ERROR(write_if_missing(writer, kName, ""));
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(writer.get_directory() / kName));
  return writer.write_file(kName, to_bytes(settings), content.size());
}

}  // namespace

std::string disable_data_directory_setting(std::string_view content) {
  std::string result;
  while (!content.empty()) {
    const size_t size = std::min(content.find('\n'), content.size() - 1) + 1;
    const std::string line(content.substr(0, size));
    if (absl::StartsWithIgnoreCase(absl::StripLeadingAsciiWhitespace(line), "data_directory")) {
      result += "# Disabled by pagestore restore: ";
    }
    result += line;
    content.remove_prefix(size);
  }
  return result;
}

Status write_restored_settings(const DataDirectoryWriter& writer,
                               const ServerParameters& backup_parameters,
                               const ServerParameters& parameters, bool has_tablespaces) {
  const std::vector<std::string> lines = format_parameters(parameters);
  const std::vector<std::string> backup_lines = format_parameters(backup_parameters);
  std::string all_settings;
  std::string added_settings =
      "\n# Added by pagestore restore.\narchive_mode = off\nsynchronous_standby_names = ''\n"
      "max_logical_replication_workers = 0\n";
  for (size_t index = 0; index < lines.size(); ++index) {
    all_settings += lines[index];
    if (lines[index] != backup_lines[index]) added_settings += lines[index];
  }
  if (has_tablespaces) added_settings += "allow_in_place_tablespaces = on\n";
  RETURN_IF_ERROR(write_if_missing(writer, "postgresql.conf", all_settings));
  RETURN_IF_ERROR(write_if_missing(writer, "pg_hba.conf", "local all all peer\n"));
  RETURN_IF_ERROR(write_if_missing(writer, "pg_ident.conf", ""));
  return append_automatic_settings(writer, added_settings);
}

}  // namespace pagestore::postgres
