// Programs that run on behalf of this process, and end with it.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "node/descriptor.h"

namespace pagestore {

// Its standard input is /dev/null. Its standard output and standard error are kept in memory.
class ChildProcess {
 public:
  struct User {
    uid_t user_id = 0;
    gid_t group_id = 0;
  };

  struct Options {
    std::optional<User> user;  // Needs root, unless it is the user of this process.
    std::optional<std::vector<std::string>> environment;  // NAME=VALUE; the default is inherited.
    int inherited_descriptor = -1;                        // Stays open, with the same number.
  };

  // Starts arguments[0], found through PATH. It gets SIGINT when the calling thread ends.
  static Result<ChildProcess> start(const std::vector<std::string>& arguments,
                                    const Options& options);

  ChildProcess(ChildProcess&& other) noexcept = default;
  // Sends SIGINT to a running process, and waits for its exit.
  ~ChildProcess();

  [[nodiscard]] bool has_exited() const;
  // Returns its standard output without trailing line breaks if the exit status is 0, and otherwise
  // an error with its standard error.
  Result<std::string> wait_for_output() const;

 private:
  explicit ChildProcess(std::string program);

  std::string program_;
  Descriptor output_;
  Descriptor errors_;
  pid_t pid_ = -1;  // Only the destructor reaps the process.
};

// Runs a ChildProcess to its end, and returns the result of wait_for_output.
Result<std::string> run_program(const std::vector<std::string>& arguments,
                                const ChildProcess::Options& options);

// Returns the absolute path of selected_directory, by default the output of `pg_config --bindir`.
Result<std::string> find_postgres_bin_directory(
    const std::optional<std::string>& selected_directory);

}  // namespace pagestore
