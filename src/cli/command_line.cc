// Builds the CLI11 parser from the registered commands.
#include <absl/strings/ascii.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <map>
#include <nlohmann/json.hpp>

#include "base/quote.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/print_text.h"
#include "net/http_client.h"
#include "security/credentials.h"
#include "security/token_prefix.h"
#include "wal_source/replication_connection.h"

namespace pagestore {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;
constexpr std::string_view kSourceOption = "--source";

const std::map<std::string, std::string> kGroupDescriptions{
    {"cluster", "Start, stop and inspect a cluster on this machine"},
    {"credentials", "Create the CA and the credentials of nodes"},
    {"database", "Create, inspect and delete databases"},
    {"metadata", "Recover the content of etcd"},
    {"node", "List, drain and remove servers"},
    {"page", "Read pages and fork sizes"},
    {"shard", "Split and move shards"},
    {"token", "Create tokens and rotate their keys"},
    {"version", "Finish a rolling upgrade"},
    {"wal", "Append PostgreSQL WAL"},
};

Failure make_password_error() {
  return make_error(ErrorCode::kInvalidArgument,
                    "the value has a password, which every local user can read in the process "
                    "list. For --source, keep it in a password file, and name that with "
                    "passfile=FILE or PGPASSFILE");
}

// Refuses a secret before the error of a parser or of a command can quote it.
Status check_value_has_no_secret(std::string_view text) {
  if (text.find("://") != std::string_view::npos) RETURN_IF_ERROR(check_url_has_no_secret(text));
  std::string compact_text(text);
  std::erase_if(compact_text, absl::ascii_isspace);
  if (compact_text.find("password=") == std::string::npos) return {};
  return make_password_error();
}

// An unquoted connection string consists of any number of arguments.
bool may_precede_secret(std::string_view argument) {
  return argument.starts_with(kSourceOption) || !check_value_has_no_secret(argument) ||
         argument.find(kTokenPrefix) != std::string_view::npos;
}

// Describes the unexpected arguments by the names of their options only.
std::string describe_without_values(const std::vector<std::string>& arguments) {
  std::string text = "The arguments are invalid";
  for (const std::string& argument : arguments) {
    if (argument.starts_with("--") && argument != "--") {
      text +=
          fmt::format("; {} was not expected", argument.substr(0, argument.find_first_of("= ")));
    }
  }
  return text +
         ". Values are not shown, because they can have a secret; a connection string "
         "must be one quoted argument";
}

void add_argument(CLI::App& parser, const Argument& argument, bool checks_presence) {
  const auto parse = [argument](const std::string& text) {
    Status status;
    if (argument.name == kSourceOption) {
      if (wal_source::has_secret(text)) status = make_password_error();
    } else if (!argument.is_trailing) {
      status = check_value_has_no_secret(text);
    }
    if (status) status = argument.parse(text);
    if (!status) throw CLI::ValidationError(argument.name, status.error().message);
  };
  if (argument.type == ValueType::kBoolean) {
    parser.add_flag_callback(argument.name, [parse] { parse(""); }, argument.description);
    return;
  }
  const auto parse_all = [parse](const CLI::results_t& texts) {
    std::ranges::for_each(texts, parse);
    return true;
  };
  CLI::Option* option = parser.add_option(argument.name, parse_all, argument.description);
  option->type_name(argument.value_name)->required(checks_presence && argument.is_required);
  if (argument.is_required && !checks_presence)
    option->description(argument.description + " (required)");
  if (argument.name.starts_with('-')) option->take_all();
  if (argument.is_trailing) option->expected(1, -1)->allow_extra_args()->take_all();
}

void add_arguments(CLI::App& parser, const ArgumentList& arguments, bool checks_presence = true) {
  for (const Argument& argument : arguments.get_arguments())
    add_argument(parser, argument, checks_presence);
}

ArgumentList declare_global_arguments(GlobalOptions& options) {
  ArgumentList arguments;
  arguments.add_option("--cluster", "DIR", options.cluster_directory,
                       "Directory of a local cluster (default $PAGESTORE_CLUSTER)");
  arguments.exclude_from_config_file();
  arguments.add_option(
      "--controller", "HOST:PORT,...", options.controller_addresses,
      "Controllers of any cluster (default $PAGESTORE_CONTROLLER, without a local cluster)");
  arguments.exclude_from_config_file();
  arguments.add_option(
      "--credentials", "DIR", options.credentials_directory,
      "Of a node, or ca.crt and token of a client (default $PAGESTORE_CREDENTIALS)");
  arguments.add_option("--ca-file", "FILE", options.ca_file,
                       "A client's CA certificate (default $PAGESTORE_CA_FILE)");
  arguments.exclude_from_config_file();
  arguments.add_option("--token-file", "FILE", options.token_file,
                       "A client's token (default $PAGESTORE_TOKEN_FILE, or $PAGESTORE_TOKEN)");
  arguments.exclude_from_config_file();
  arguments.add_flag("--json", options.prints_json, "Print the result as one JSON document");
  arguments.exclude_from_config_file();
  return arguments;
}

Status apply_setting(const ArgumentList& arguments, const std::string& setting) {
  const size_t separator = setting.find('=');
  const std::string name = "--" + setting.substr(0, separator);
  const auto argument = std::ranges::find(arguments.get_arguments(), name, &Argument::name);
  if (argument == arguments.get_arguments().end()) {
    return make_error(ErrorCode::kInvalidArgument, "there is no option {}", name);
  }
  Status status =
      argument->parse(separator == std::string::npos ? "" : setting.substr(separator + 1));
  if (!status) status.error().message.insert(0, name + ": ");
  return status;
}

// CLI11 would take the next argument as the value of "--name=".
void refuse_empty_values(std::span<char*> arguments) {
  for (const std::string_view text : arguments) {
    if (text == "--") return;
    if (text.starts_with("--") && text.find('=') == text.size() - 1) {
      throw CLI::ValidationError(std::string(text), "the value is empty");
    }
  }
}

struct Subcommand {
  std::string path;
  CLI::App* parser = nullptr;
  std::unique_ptr<Command> command;
  ArgumentList arguments;  // With the global ones.
};

class CommandLine {
 public:
  CommandLine() {
    if (const char* directory = std::getenv("PAGESTORE_CLUSTER")) {
      options_.cluster_directory = directory;
    }
    root_.require_subcommand(1);
    root_.set_version_flag("--version", "pagestore " PAGESTORE_VERSION);
    add_arguments(root_, global_arguments_);
    std::vector<CommandDefinition> definitions = get_command_definitions();
    std::ranges::sort(definitions, {}, &CommandDefinition::path);
    for (const CommandDefinition& definition : definitions) add_command(definition);
  }

  int run(int argument_count, char** arguments) {
    try {
      refuse_empty_values(std::span(arguments, argument_count));
      root_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      const std::vector<std::string> words = root_.remaining(/*recurse=*/true);
      if (error.get_exit_code() == 0) return root_.exit(error);
      const bool has_command =
          std::ranges::any_of(commands_, [](const auto& entry) { return entry.parser->parsed(); });
      const bool lacks_command = !has_command && !words.empty();
      const bool quotes_arguments = lacks_command ||
                                    dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr ||
                                    dynamic_cast<const CLI::ConversionError*>(&error) != nullptr;
      std::string message = error.what();
      if (lacks_command && !may_precede_secret(words.front())) {
        message = quote_text(words.front()) + " is not a command";
      } else if (quotes_arguments &&
                 std::any_of(arguments + 1, arguments + argument_count, may_precede_secret)) {
        message = describe_without_values(words);
      }
      print_text(stderr, "{}\nRun with --help for more information.\n", message);
      return kUsageStatus;
    }
    const Subcommand& selected = *std::ranges::find_if(
        commands_, [](const Subcommand& entry) { return entry.parser->parsed(); });
    Command& command = *selected.command;
    Status usage = command.accepts_config_file() ? load_configuration(selected) : Status();
    if (usage) usage = command.check_usage(options_);
    if (usage && only_checks_config_ && !options_.credentials_directory.empty()) {
      usage =
          Credentials::load_node(options_.credentials_directory).map([](const auto& /*value*/) {});
    }
    if (!usage) {
      print_text(stderr, "{}\nRun with --help for more information.\n", usage.error().message);
      return kUsageStatus;
    }
    if (only_checks_config_) {
      options_.print_result({{"is_valid", true}}, "the configuration is valid");
      return 0;
    }
    Status status = command.run(options_);
    if (status && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
      status =
          make_error(ErrorCode::kIoError,
                     "the command has run, but its result could not be written to standard output");
    }
    if (status) return 0;
    print_failure(options_, status.error());
    return command.is_configuration_error(status.error()) ? kUsageStatus : kFailureStatus;
  }

 private:
  // Sets the options that the command line has not given, and checks that none is missing.
  Status load_configuration(const Subcommand& selected) {
    std::set<std::string> given_names;
    for (const CLI::App* parser = selected.parser; parser; parser = parser->get_parent()) {
      for (const CLI::Option* option : parser->parse_order())
        given_names.insert(option->get_name());
    }
    if (!config_path_.empty()) {
      // A value is checked even if the command line overrides it.
      RETURN_IF_ERROR(validate_settings(selected.path, config_path_));
      ASSIGN_OR_RETURN(given_names,
                       apply_config_file(config_path_, selected.arguments, given_names));
    }
    for (const Argument& argument : selected.arguments.get_arguments()) {
      if (!argument.is_required || given_names.contains(argument.name)) continue;
      return make_error(ErrorCode::kInvalidArgument, "{} is required, or the key {} in {}",
                        argument.name, argument.name.substr(2),
                        config_path_.empty() ? "the file of --config" : config_path_);
    }
    return {};
  }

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
    Subcommand& entry =
        commands_.emplace_back(definition.path, parser, definition.create_command());
    entry.command->declare_arguments(entry.arguments);
    entry.arguments.append(global_arguments_);
    const bool accepts_config_file = entry.command->accepts_config_file();
    if (accepts_config_file) {
      parser->add_option("--config", config_path_, "A TOML file with any of the options below")
          ->type_name("FILE");
      parser->add_flag("--check-config", only_checks_config_, "Check the options and exit");
    }
    add_arguments(*parser, entry.arguments, /*checks_presence=*/!accepts_config_file);
  }

  std::string config_path_;
  bool only_checks_config_ = false;
  GlobalOptions options_;
  ArgumentList global_arguments_ = declare_global_arguments(options_);
  CLI::App root_{"A sharded, multi-version page store for PostgreSQL", "pagestore"};
  std::map<std::string, CLI::App*> groups_;
  std::vector<Subcommand> commands_;
};

}  // namespace

Status validate_settings(const std::string& path, const std::string& config_path,
                         const std::vector<std::string>& settings) {
  const std::unique_ptr<Command> command =
      std::ranges::find(get_command_definitions(), path, &CommandDefinition::path)
          ->create_command();
  GlobalOptions options;
  ArgumentList arguments;
  command->declare_arguments(arguments);
  arguments.append(declare_global_arguments(options));
  if (!config_path.empty()) RETURN_IF_ERROR(apply_config_file(config_path, arguments));
  for (const std::string& setting : settings) RETURN_IF_ERROR(apply_setting(arguments, setting));
  return {};
}

int run_command_line(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  // Standard output is reserved for results.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("pagestore"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l [%t] %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  const int exit_status = CommandLine().run(argument_count, arguments);
  if (exit_status != 0 || std::ferror(stdout) == 0) return exit_status;
  print_text(stderr, "pagestore: cannot write the result to standard output\n");
  return EXIT_FAILURE;
}

}  // namespace pagestore
