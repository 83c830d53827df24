// Subcommands of the pagestore program. A source file of this directory adds one by defining a
// Command, or a ClientCommand (client_command.h), and a registration at namespace scope:
//
//   const CommandRegistration<ShowCommand> kShowRegistration("database show", "Print the shards");
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/json.h"
#include "cli/arguments.h"

namespace pagestore {

// The options that every command accepts, before or after its name.
struct GlobalOptions {
  std::string cluster_directory;                  // --cluster or PAGESTORE_CLUSTER; may be empty.
  std::vector<std::string> controller_addresses;  // --controller; takes precedence if not empty.
  bool prints_json = false;                       // --json.
  std::string credentials_directory;              // --credentials.
  std::string ca_file;                            // --ca-file.
  std::string token_file;                         // --token-file.

  // For the commands that act on a local cluster only.
  Status require_cluster_directory() const;

  // Writes a command's result to standard output: document with --json, and otherwise text, to
  // which it adds a final newline. Call it at most once.
  void print_result(const Json& document, std::string_view text) const;
};

class Command {
 public:
  virtual ~Command() = default;

  virtual void declare_arguments(ArgumentList& arguments) = 0;
  // If true, the command has the options --config FILE and --check-config, and the file can set
  // each of its other options.
  [[nodiscard]] virtual bool accepts_config_file() const { return false; }
  // Checks the combination of the parsed arguments. A failure is a usage error: exit status 2.
  virtual Status check_usage(const GlobalOptions& /*options*/) { return {}; }
  // A failure is printed on standard error and gives exit status 1. With --json it is also printed
  // as {"error": {"code", "message"}}, unless the command has printed a result.
  virtual Status run(const GlobalOptions& options) = 0;
  // If true, this failure of run gives exit status 2, after which systemd starts no node again.
  [[nodiscard]] virtual bool is_configuration_error(const Error& /*error*/) const { return false; }
};

struct CommandDefinition {
  std::string path;  // "verify", or a group and a name such as "wal append".
  std::string description;
  std::function<std::unique_ptr<Command>()> create_command;
};

[[nodiscard]] std::vector<CommandDefinition>& get_command_definitions();

template <typename CommandType>
struct CommandRegistration {
  CommandRegistration(const char* path, const char* description) {
    get_command_definitions().push_back(
        {path, description, [] { return std::make_unique<CommandType>(); }});
  }
};

// Checks each value that the command at path would get from a configuration file (unless
// config_path is empty) and from settings of the form "KEY=VALUE", without running it.
Status validate_settings(const std::string& path, const std::string& config_path,
                         const std::vector<std::string>& settings = {});

// Reports the failure of a command as described at Command::run.
void print_failure(const GlobalOptions& options, const Error& error);

// Parses the command line, runs the selected command and returns the exit status.
[[nodiscard]] int run_command_line(int argument_count, char** arguments);

}  // namespace pagestore
