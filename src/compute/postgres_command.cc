#include "compute/postgres_command.h"

#include <array>

namespace pagestore::compute {
namespace {

// No page is ever torn, and a small WAL buffer would make a bulk load wait for its writes.
constexpr std::array kDefaultSettings{"full_page_writes=off", "wal_buffers=16MB"};
// Only a sync of a WAL segment waits for the log. Crash recovery would rewrite appended WAL.
constexpr std::array kRequiredSettings{"fsync=on", "wal_sync_method=fdatasync",
                                       "restart_after_crash=off", "wal_init_zero=off",
                                       "wal_recycle=off"};

}  // namespace

Result<std::string> find_postgres_program() {
  ASSIGN_OR_RETURN(const std::string directory, find_postgres_bin_directory());
  std::string program = directory + "/postgres";
  if (::access(program.c_str(), X_OK) == 0) return program;
  return make_error(ErrorCode::kNotFound,
                    "`pg_config --bindir` is {}, which has no program postgres", directory);
}

std::vector<std::string> make_postgres_command(const std::string& program,
                                               const std::string& data_directory,
                                               std::span<const std::string> user_options) {
  std::vector<std::string> command{program, "-D", data_directory};
  for (const char* setting : kDefaultSettings) command.insert(command.end(), {"-c", setting});
  command.insert(command.end(), user_options.begin(), user_options.end());
  for (const char* setting : kRequiredSettings) command.insert(command.end(), {"-c", setting});
  command.insert(command.end(), {"-c", "data_directory=" + data_directory});
  return command;
}

Result<ChildProcess> start_option_check(std::vector<std::string> command,
                                        ChildProcess::User owner) {
  command.insert(command.end(), {"-c", "config_file=/dev/null", "-C", "port"});
  // As for the server, which fails in a working directory that owner cannot enter.
  command.insert(command.begin(), {"env", "--chdir=/", "--unset=PAGESTORE_TOKEN"});
  return ChildProcess::start(command, {.user = owner});
}

}  // namespace pagestore::compute
