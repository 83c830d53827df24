// follower: `wal follow` for many databases, as a service with metrics.
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/machine.h"
#include "cli/stop_signal.h"
#include "cli/supervised_follower.h"
#include "http/http_server.h"

namespace pagestore {
namespace {

constexpr Duration kPollInterval = 100ms;

class FollowerCommand final : public Command {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_required_option("--config", "FILE", path_,
                                  "The cluster and the databases, in TOML");
    arguments.add_flag("--check-config", only_checks_config_, "Only validate the configuration");
  }

  Status check_usage(const GlobalOptions& options) override {
    ASSIGN_OR_RETURN(configuration_, load_follower_configuration(path_, options));
    return {};
  }

  Status run(const GlobalOptions& options) override {
    if (only_checks_config_) {
      options.print_result({{"is_valid", true}}, "the configuration is valid");
      return {};
    }
    install_stop_handlers();
    install_reload_handler();
    raise_descriptor_limit();  // Each database has an event loop and its connections.
    std::unique_ptr<HttpServer> server;
    if (configuration_.serves_metrics) {
      ASSIGN_OR_RETURN(server,
                       HttpServer::start(configuration_.metrics_host, configuration_.metrics_port,
                                         nullptr, [this](const auto& request, const auto& respond) {
                                           respond(answer_request(request));
                                         }));
    }
    log_info("follower_started",
             {{"database_count", configuration_.databases.size()},
              {"metrics_port", server ? std::to_string(server->get_port()) : "none"}});
    for (bool is_settled = false; !is_stop_requested();
         std::this_thread::sleep_for(kPollInterval)) {
      if (take_reload_request()) {
        reload_configuration(options);
        is_settled = false;
      }
      if (!is_settled) is_settled = apply_configuration();
    }
    Followers followers;  // Waits for their threads without the mutex.
    const std::scoped_lock lock(mutex_);
    followers.swap(followers_);
    return {};
  }

 private:
  using Followers = std::map<std::string, SupervisedFollower>;

  // An invalid file changes nothing.
  void reload_configuration(const GlobalOptions& options) {
    Result<FollowerConfiguration> loaded = load_follower_configuration(path_, options);
    const std::scoped_lock lock(mutex_);
    has_failed_reload_ = !loaded;
    if (!loaded) return log_error("reload_failed", {{"error", loaded.error()}});
    if (loaded->serves_metrics != configuration_.serves_metrics ||
        loaded->metrics_host != configuration_.metrics_host ||
        loaded->metrics_port != configuration_.metrics_port) {
      log_warning("restart_needed", {{"keys", "metrics-host, metrics-port"}});
    }
    configuration_.databases = std::move(loaded->databases);
    log_info("configuration_reloaded", {{"database_count", configuration_.databases.size()}});
  }

  // Returns false while a follower is stopping, which its replacement waits for.
  bool apply_configuration() {
    const std::vector<FollowedDatabase>& databases = configuration_.databases;
    const std::scoped_lock lock(mutex_);
    std::map<std::string, std::optional<WalFollower::Identity>> identities;
    for (auto entry = followers_.begin(); entry != followers_.end();) {
      auto& [name, follower] = *entry;
      const auto database = std::ranges::find(databases, name, &FollowedDatabase::name);
      const bool has_same_table =
          database != databases.end() && database->has_same_table(follower.get_database());
      // A replacement would fence the successor, which only a change of the table may do.
      const bool is_fenced = follower.get_state() == SupervisedFollower::State::kFenced;
      if (!has_same_table || (!is_fenced && *database != follower.get_database()))
        follower.request_stop();
      const bool is_removed = follower.is_stopping() && follower.has_ended();
      if (is_removed && has_same_table) identities[name] = follower.get_identity();
      entry = is_removed ? followers_.erase(entry) : std::next(entry);
    }
    for (const FollowedDatabase& database : databases)
      followers_.try_emplace(database.name, database, metrics_, identities[database.name]);
    return std::ranges::none_of(followers_,
                                [](const auto& entry) { return entry.second.is_stopping(); });
  }

  HttpServerResponse answer_request(const HttpServerRequest& request) {
    if (request.path == "/metrics") {
      return {200, "text/plain; version=0.0.4",
              prometheus::TextSerializer().Serialize(metrics_.registry.Collect())};
    }
    // A restart would repair no source, so only /health/ready depends on the databases.
    if (request.path == "/health" || request.path == "/health/live")
      return {200, "text/plain", "ok\n"};
    if (request.path == "/health/ready") return describe_readiness();
    return make_error_response({ErrorCode::kNotFound, "a follower has only /metrics and /health"});
  }

  HttpServerResponse describe_readiness() {
    const std::scoped_lock lock(mutex_);
    bool is_ready = !has_failed_reload_ && followers_.size() == configuration_.databases.size();
    Json states = Json::object();
    for (const auto& [name, follower] : followers_) {
      const SupervisedFollower::State state = follower.get_state();
      states[name] = follower.is_stopping() ? "stopping" : to_string(state);
      is_ready &= state == SupervisedFollower::State::kStreaming;
    }
    // The error could quote a connection string, so only the log has it.
    return make_json_response(
        {{"is_ready", is_ready}, {"has_failed_reload", has_failed_reload_}, {"databases", states}},
        is_ready ? 200 : 503);
  }

  std::string path_;
  bool only_checks_config_ = false;
  FollowerMetrics metrics_;
  std::mutex mutex_;  // The HTTP server's thread reads the following members.
  FollowerConfiguration configuration_;
  Followers followers_;
  bool has_failed_reload_ = false;
};

const CommandRegistration<FollowerCommand> kRegistration(
    "follower", "Append the WAL of many live PostgreSQL servers, and export metrics");

}  // namespace
}  // namespace pagestore
