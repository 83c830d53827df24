#include "compute/postgres_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "compute/connection_relay.h"

namespace pagestore::compute {
namespace {

// A backend that finds the WAL buffers full writes them with one request for each page, so the WAL
// writer must come first.
constexpr std::array kDefaultSettings{"wal_buffers=16MB", "wal_writer_delay=10ms"};
// The source's own file, as config_file, can have these from its archive or a past recovery. In
// postgresql.auto.conf, an empty recovery target would conflict with a target among the options.
constexpr std::array kReplicaDefaultSettings{
    "archive_cleanup_command=", "recovery_end_command=", "recovery_min_apply_delay=0",
    "recovery_target=",         "recovery_target_lsn=",  "recovery_target_name=",
    "recovery_target_time=",    "recovery_target_xid="};
// Only a sync of a WAL segment waits for the log. Crash recovery would rewrite appended WAL.
constexpr std::array kRequiredSettings{"fsync=on", "wal_sync_method=fdatasync",
                                       "restart_after_crash=off", "wal_init_zero=off",
                                       "wal_recycle=off"};

Result<std::string> check_program(const std::string& directory, std::string_view origin,
                                  uint16_t major_version) {
  std::string program = directory + "/postgres";
  if (::access(program.c_str(), X_OK) != 0) {
    return make_error(ErrorCode::kNotFound, "{} is {}, which has no program postgres", origin,
                      directory);
  }
  ASSIGN_OR_RETURN(const std::string output, run_program({program, "--version"}, {}));
  if (output.find(fmt::format("(PostgreSQL) {}", major_version)) != std::string::npos)
    return program;
  return make_error(ErrorCode::kInvalidArgument,
                    "the database has major_version={}, but {} is \"{}\"; select the programs of "
                    "that version with --bin-directory",
                    major_version, program, output);
}

}  // namespace

Result<std::string> find_postgres_program(const std::optional<std::string>& bin_directory,
                                          uint16_t major_version) {
  const Result<std::string> selected = find_postgres_bin_directory(bin_directory);
  const std::string_view origin = bin_directory ? "--bin-directory" : "`pg_config --bindir`";
  Result<std::string> program =
      selected ? check_program(*selected, origin, major_version) : selected;
  if (program || bin_directory) return program;
  // The packages of Debian and Ubuntu, and the RPM packages of postgresql.org.
  for (const std::string& directory : {fmt::format("/usr/lib/postgresql/{}/bin", major_version),
                                       fmt::format("/usr/pgsql-{}/bin", major_version)}) {
    if (auto packaged = check_program(directory, "the package", major_version)) return packaged;
  }
  return program;
}

std::string quote_connection_value(const std::string& value) {
  if (!value.empty() && value.find_first_of(" \t\n'\\") == std::string::npos) return value;
  return fmt::format("'{}'", absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}));
}

// The socket comes first, because it needs no password.
std::string format_connection_string(ByteSpan status_file_content) {
  enum LineIndex : uint8_t { kPort = 3, kSocketDirectory, kListenAddress, kLineCount };
  std::vector<std::string> lines = absl::StrSplit(std::string(to_text(status_file_content)), '\n');
  lines.resize(kLineCount);
  std::string host = lines[lines[kSocketDirectory].empty() ? kListenAddress : kSocketDirectory];
  if (host == "*") host = "localhost";
  return fmt::format("host={} port={}", quote_connection_value(host), lines[kPort]);
}

// Each turn of VACUUM's ring flushes the WAL, which is a replicated commit. PostgreSQL limits the
// ring to an eighth of shared_buffers.
std::string format_default_settings(uint16_t major_version) {
  constexpr uint16_t kFirstVersionWithRingSetting = 16;
  return major_version >= kFirstVersionWithRingSetting ? "vacuum_buffer_usage_limit = 32MB\n" : "";
}

std::vector<std::string> make_postgres_command(const std::string& program,
                                               const ComputeOptions& options) {
  std::vector<std::string> command{program, "-D", options.mount_point};
  for (const char* setting : kDefaultSettings) command.insert(command.end(), {"-c", setting});
  // Such a file lacks the directive through which PageImagePolicy sets it.
  if (has_config_file_option(options)) command.insert(command.end(), {"-c", "full_page_writes=on"});
  if (options.is_read_only) {
    for (const char* setting : kReplicaDefaultSettings)
      command.insert(command.end(), {"-c", setting});
    // The first hot_standby_feedback follows only after this interval.
    command.insert(command.end(), {"-c", "wal_receiver_status_interval=1s"});
  }
  command.insert(command.end(), options.postgres_options.begin(), options.postgres_options.end());
  for (const char* setting : kRequiredSettings) command.insert(command.end(), {"-c", setting});
  // With a second address, the server would also start if another program had the port on this one.
  if (options.has_listener())
    command.insert(command.end(), {"-c", fmt::format("listen_addresses={}", kServerHost)});
  command.insert(command.end(), {"-c", "data_directory=" + options.mount_point});
  return command;
}

bool has_setting_option(const ComputeOptions& options, std::string_view name) {
  return std::ranges::any_of(options.postgres_options, [name](std::string option) {
    absl::AsciiStrToLower(&option);
    std::ranges::replace(option, '-', '_');
    return option.find(fmt::format("{}=", name)) != std::string::npos;
  });
}

bool has_fixed_page_images(const ComputeOptions& options) {
  return has_config_file_option(options) || has_setting_option(options, "full_page_writes");
}

Result<ChildProcess> start_setting_query(std::vector<std::string> command,
                                         const std::string& setting_name,
                                         const fuse::FileOwner& owner) {
  command.insert(command.end(), {"-C", setting_name});
  return start_postgres_process(std::move(command), owner);
}

Result<ChildProcess> start_postgres_process(std::vector<std::string> command,
                                            const fuse::FileOwner& owner) {
  // As for the server, which fails in a working directory that owner cannot enter.
  command.insert(command.begin(), {"env", "--chdir=/", "--unset=PAGESTORE_TOKEN"});
  return ChildProcess::start(command, {.user = ChildProcess::User{owner.user_id, owner.group_id}});
}

}  // namespace pagestore::compute
