// credentials init and issue; token create, add-key, activate-key and retire-keys.
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "net/system_runtime.h"
#include "node/local_credentials.h"
#include "security/authority.h"

namespace pagestore {
namespace {

constexpr double kMinValidDays = 1e-5;

// Acts on the directory of --authority, or on that of a local cluster.
class AuthorityCommand : public Command {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_option("--authority", "DIR", directory_,
                         "Holds the signing keys (default: that of --cluster)");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (!directory_.empty()) return {};
    if (options.cluster_directory.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--authority DIR, --cluster DIR or PAGESTORE_CLUSTER is required");
    }
    is_local_ = true;
    directory_ = ClusterLayout{options.cluster_directory}.get_authority_directory();
    return {};
  }

 protected:
  void declare_lifetime(ArgumentList& arguments, double default_days) {
    valid_days_ = default_days;
    arguments.add_option("--valid-days", "DAYS", valid_days_, "Time until the expiry");
    arguments.require_range(kMinValidDays, kAuthorityLifetime.count());
  }

  [[nodiscard]] std::chrono::seconds get_lifetime() const {
    return std::chrono::ceil<std::chrono::seconds>(valid_days_ * 24h);
  }

  std::string directory_;
  bool is_local_ = false;

 private:
  double valid_days_ = 0;
};

class InitCommand final : public AuthorityCommand {
  Status run(const GlobalOptions& options) override {
    RETURN_IF_ERROR(Authority(directory_).create());
    options.print_result({{"authority", directory_}},
                         fmt::format("Created the authority in {}", directory_));
    return {};
  }
};

class IssueCommand final : public AuthorityCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "The node or etcd member");
    arguments.add_required_option("--host", "HOST,...", hosts_,
                                  "The DNS names and IP addresses at which others reach it");
    arguments.add_required_option("--output-directory", "DIR", output_directory_,
                                  "Becomes the node's --credentials");
    declare_lifetime(arguments, 730);
    AuthorityCommand::declare_arguments(arguments);
  }

  Status run(const GlobalOptions& options) override {
    RETURN_IF_ERROR(Authority(directory_)
                        .issue_node_credentials(name_, hosts_, get_lifetime(), output_directory_));
    options.print_result(
        {{"credentials", output_directory_}},
        fmt::format("Wrote the credentials of {} to {}", name_, output_directory_));
    return {};
  }

 private:
  std::string name_;
  std::vector<std::string> hosts_;
  std::string output_directory_;
};

class CreateTokenCommand final : public AuthorityCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_required_option("--scope", "SCOPE,...", scope_names_,
                                  "read, write and admin of --database; monitor; cluster-admin");
    arguments.add_option("--database", "NAME", identity_.database_name,
                         "The token is valid for the database that has this name now");
    arguments.add_option("--database-id", "ID", database_id_,
                         "The ID of that database, instead of asking a controller");
    arguments.add_option("--subject", "TEXT", identity_.subject, "Who holds the token");
    arguments.add_option("--output-file", "FILE", output_file_,
                         "Write the token there, with mode 0600, instead of printing it");
    declare_lifetime(arguments, 90);
    AuthorityCommand::declare_arguments(arguments);
  }

  Status check_usage(const GlobalOptions& options) override {
    for (const std::string& name : scope_names_) {
      ASSIGN_OR_RETURN(const Scope scope, parse_scope(name));
      identity_.scopes.add(scope);
    }
    if (identity_.scopes.intersects(kDatabaseScopes) == identity_.database_name.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--database and the scopes read, write and admin require each other");
    }
    return AuthorityCommand::check_usage(options);
  }

  Status run(const GlobalOptions& options) override {
    if (!identity_.database_name.empty() && !database_id_) {
      ASSIGN_OR_RETURN(database_id_, fetch_database_id(options));
    }
    identity_.database_id = database_id_.value_or(0);
    ASSIGN_OR_RETURN(const std::string token,
                     Authority(directory_).issue_token(identity_, get_lifetime()));
    if (output_file_.empty()) {
      options.print_result({{"token", token}}, token);
      return {};
    }
    RETURN_IF_ERROR(write_credential_file(output_file_, token + "\n", /*is_secret=*/true));
    options.print_result({{"token_file", output_file_}}, "Wrote the token to " + output_file_);
    return {};
  }

 private:
  Result<uint64_t> fetch_database_id(const GlobalOptions& options) const {
    ASSIGN_OR_RETURN(ClientOptions client_options, make_client_options(options));
    ASSIGN_OR_RETURN(CredentialsPtr credentials,
                     Credentials::load_client(ClientCredentialSources::locate_files(directory_)));
    ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::move(credentials)));
    const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
    Client client(*runtime, *endpoint, std::move(client_options));
    ASSIGN_OR_RETURN(
        const DatabaseRoute route,
        runtime->run_task(client.call_controller(GetRouteRequest{identity_.database_name})));
    return static_cast<uint64_t>(route.database_id);
  }

  Identity identity_;
  std::vector<std::string> scope_names_;
  std::optional<uint64_t> database_id_;
  std::string output_file_;
};

template <Status (Authority::*kStep)() const>
class RotateKeyCommand final : public AuthorityCommand {
  Status run(const GlobalOptions& options) override {
    RETURN_IF_ERROR((Authority(directory_).*kStep)());
    if (is_local_) RETURN_IF_ERROR(renew_local_credentials(directory_));
    options.print_result({{"authority", directory_}},
                         is_local_ ? "Changed the keys and the credentials of the nodes"
                                   : "Changed the keys; now issue the credentials of each node");
    return {};
  }
};

const CommandRegistration<InitCommand> kInitRegistration(
    "credentials init", "Create a CA, a token signing key and a cluster-admin token");
const CommandRegistration<IssueCommand> kIssueRegistration(
    "credentials issue", "Write the certificate, key and token of a node");
const CommandRegistration<CreateTokenCommand> kCreateTokenRegistration(
    "token create", "Sign a token for a database or for the cluster");
const CommandRegistration<RotateKeyCommand<&Authority::add_token_key>> kAddKeyRegistration(
    "token add-key", "Key rotation, step 1: add a key for nodes to accept");
const CommandRegistration<RotateKeyCommand<&Authority::activate_token_key>> kActivateRegistration(
    "token activate-key", "Key rotation, step 2: sign with the added key");
const CommandRegistration<RotateKeyCommand<&Authority::retire_token_keys>> kRetireRegistration(
    "token retire-keys", "Key rotation, step 3: invalidate the tokens of all other keys");

}  // namespace
}  // namespace pagestore
