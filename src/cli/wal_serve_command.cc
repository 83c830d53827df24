#include <nlohmann/json.hpp>

#include "base/blocking_file.h"
#include "cli/database_command.h"
#include "cli/stop_signal.h"
#include "client/retention_lease.h"
#include "protocol/admin_messages.h"
#include "security/tls_context.h"
#include "wal_server/socket_address.h"
#include "wal_server/wal_server.h"

namespace pagestore {
namespace {

Result<Bytes> read_secret_file(const std::string& path) {
  using std::filesystem::perms;
  ASSIGN_OR_RETURN(Bytes content, read_whole_file(path));
  if (std::error_code error;
      (std::filesystem::status(path, error).permissions() & perms::others_read) != perms::none) {
    return make_error(ErrorCode::kInvalidArgument, "all users may read {}; run chmod o-r on it",
                      path);
  }
  return content;
}

Result<wal_server::ScramVerifier> read_password(const std::string& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  ASSIGN_OR_RETURN(const Bytes content, read_secret_file(path));
  std::string_view text = to_text(content);
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  return wal_server::ScramVerifier::derive_keys(text.substr(0, text.find_last_not_of("\r\n") + 1));
}

Result<OpenSslPtr<SSL_CTX>> load_tls_context(const std::string& certificate_path,
                                             const std::string& key_path) {
  ASSIGN_OR_RETURN(const Bytes certificate_text, read_whole_file(certificate_path));
  ASSIGN_OR_RETURN(const Bytes key_text, read_secret_file(key_path));
  ASSIGN_OR_RETURN(const Certificates chain, parse_certificates(to_text(certificate_text)));
  ASSIGN_OR_RETURN(const Key key, parse_private_key(to_text(key_text)));
  return create_server_context(chain, key);
}

// Needs a token with the scopes `monitor` and `read` for all databases.
Task<Result<std::unique_ptr<Database>>> open_database_by_id(Client& client, DatabaseId id) {
  for (ListDatabasesRequest request;;) {
    CO_ASSIGN_OR_RETURN(const auto summaries, co_await client.call_controller(request));
    if (summaries.empty())
      co_return make_error(ErrorCode::kNotFound, "database_id={} has been deleted", id);
    const auto summary = std::ranges::find(summaries, id, &DatabaseSummary::database_id);
    if (summary != summaries.end()) co_return co_await client.open_database(summary->name, id);
    request.after_name = summaries.back().name;
  }
}

class WalServeCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_required_option("--port", "PORT", port_, "The TCP port; 0 selects a free one");
    arguments.add_required_option("--password-file", "FILE", password_path_,
                                  "Has the password of all clients");
    arguments.add_option(
        "--host", "HOST", host_,
        "The address of --port (default 127.0.0.1); only loopback works without TLS");
    arguments.add_option("--tls-certificate", "FILE", certificate_path_,
                         "The server's certificate chain; clients must then use TLS");
    arguments.add_option("--tls-key", "FILE", key_path_, "The key of --tls-certificate");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (certificate_path_.empty() != key_path_.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--tls-certificate and --tls-key require each other");
    }
    ASSIGN_OR_RETURN(addresses_, wal_server::SocketAddress::resolve_host(host_, port_));
    if (certificate_path_.empty() && !addresses_.front().is_loopback()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--host={} is not loopback, and so requires --tls-certificate", host_);
    }
    return ClientCommand::check_usage(options);
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    install_stop_handlers();
    OpenSslPtr<SSL_CTX> tls_context;
    if (!certificate_path_.empty()) {
      CO_ASSIGN_OR_RETURN(tls_context, load_tls_context(certificate_path_, key_path_));
    }
    CO_ASSIGN_OR_RETURN(const auto verifier, read_password(password_path_));
    // Fails now instead of for each client if the token lacks the scope `read`.
    CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
    CO_RETURN_IF_ERROR(co_await database.read_log(status.commit_position.index + 1, 1));
    CO_ASSIGN_OR_RETURN(Descriptor listener, addresses_.front().open_listener());
    const uint16_t port = wal_server::get_local_port(listener);
    TaskGroup server;
    server.spawn(wal_server::serve_wal(
        context.system_runtime, database, std::move(listener),
        {.access = {verifier, tls_context.get()},
         .get_cluster_version = [&context] { return context.client.get_cluster_version(); },
         .make_lease_requester =
             [&context](const Database& source) {
               return make_lease_requester(context.client, source, kWalServerLeaseHolder);
             },
         .open_ancestor = std::bind_front(open_database_by_id, std::ref(context.client))}));
    context.options.print_result({{"host", host_}, {"port", port}},
                                 fmt::format("Serving WAL on host={} port={}", host_, port));
    while (!is_stop_requested()) co_await sleep_for(context.runtime, 50ms);
    co_return {};
  }

 private:
  std::string host_ = "127.0.0.1";
  uint16_t port_ = 0;
  std::string password_path_;
  std::string certificate_path_;
  std::string key_path_;
  std::vector<wal_server::SocketAddress> addresses_;
};

const CommandRegistration<WalServeCommand> kRegistration(
    "wal serve", "Stream the log to PostgreSQL standbys and pg_receivewal until SIGTERM or SIGINT");

}  // namespace
}  // namespace pagestore
