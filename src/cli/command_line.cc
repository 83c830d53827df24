// Builds the CLI11 parser from the registered commands.
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <map>

#include "cli/command.h"

namespace pagestore {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;

const std::map<std::string, std::string> kGroupDescriptions{
    {"cluster", "Start, stop and inspect a cluster on this machine"},
    {"database", "Create, inspect and delete databases"},
    {"node", "List, drain and remove servers"},
    {"page", "Read pages and fork sizes"},
    {"shard", "Split and move shards"},
    {"wal", "Append PostgreSQL WAL"},
};

void add_argument(CLI::App& parser, const Argument& argument) {
  const auto parse = [argument](const std::string& text) {
    if (const Status status = argument.parse(text); !status) {
      throw CLI::ValidationError(argument.name, status.error().message);
    }
  };
  if (argument.is_flag) {
    parser.add_flag_callback(argument.name, [parse] { parse(""); }, argument.description);
    return;
  }
  const auto parse_all = [parse](const CLI::results_t& texts) {
    std::ranges::for_each(texts, parse);
    return true;
  };
  CLI::Option* option = parser.add_option(argument.name, parse_all, argument.description);
  option->type_name(argument.value_name)->required(argument.is_required);
  if (argument.name.starts_with('-')) option->take_all();
}

void add_arguments(CLI::App& parser, const ArgumentList& arguments) {
  for (const Argument& argument : arguments.get_arguments()) add_argument(parser, argument);
}

ArgumentList declare_global_arguments(GlobalOptions& options) {
  ArgumentList arguments;
  arguments.add_option("--cluster", "DIR", options.cluster_directory,
                       "Directory of a local cluster (default $PAGESTORE_CLUSTER)");
  arguments.add_option("--controller", "HOST:PORT,...", options.controller_addresses,
                       "Controllers of any cluster");
  arguments.add_flag("--json", options.prints_json, "Print the result as one JSON document");
  return arguments;
}

class CommandLine {
 public:
  CommandLine() {
    if (const char* directory = std::getenv("PAGESTORE_CLUSTER")) {
      options_.cluster_directory = directory;
    }
    root_.require_subcommand(1);
    add_arguments(root_, global_arguments_);
    std::vector<CommandDefinition> definitions = get_command_definitions();
    std::ranges::sort(definitions, {}, &CommandDefinition::path);
    for (const CommandDefinition& definition : definitions) add_command(definition);
  }

  int run(int argument_count, char** arguments) {
    try {
      root_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return root_.exit(error) == 0 ? 0 : kUsageStatus;
    }
    Command& command = *std::ranges::find_if(commands_, [](const auto& entry) {
                          return entry.first->parsed();
                        })->second;
    if (const Status usage = command.check_usage(options_); !usage) {
      fmt::print(stderr, "{}\nRun with --help for more information.\n", usage.error().message);
      return kUsageStatus;
    }
    const Status status = command.run(options_);
    if (!status) print_failure(options_, status.error());
    return status ? 0 : kFailureStatus;
  }

 private:
  CLI::App& get_group(const std::string& name) {
    CLI::App*& group = groups_[name];
    if (group == nullptr) {
      group = root_.add_subcommand(name, kGroupDescriptions.at(name))->require_subcommand(1);
      add_arguments(*group, global_arguments_);
    }
    return *group;
  }

  void add_command(const CommandDefinition& definition) {
    const size_t separator = definition.path.find(' ');
    CLI::App& parent =
        separator == std::string::npos ? root_ : get_group(definition.path.substr(0, separator));
    CLI::App* parser =
        parent.add_subcommand(definition.path.substr(separator + 1), definition.description);
    parser->require_subcommand(0, 0);
    ArgumentList arguments;
    commands_.emplace_back(parser, definition.create_command())
        .second->declare_arguments(arguments);
    add_arguments(*parser, arguments);
    add_arguments(*parser, global_arguments_);
  }

  GlobalOptions options_;
  ArgumentList global_arguments_ = declare_global_arguments(options_);
  CLI::App root_{"A sharded, multi-version page store for PostgreSQL", "pagestore"};
  std::map<std::string, CLI::App*> groups_;
  std::vector<std::pair<CLI::App*, std::unique_ptr<Command>>> commands_;
};

}  // namespace

int run_command_line(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  // Standard output is reserved for results.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("pagestore"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l [%t] %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  return CommandLine().run(argument_count, arguments);
}

}  // namespace pagestore
