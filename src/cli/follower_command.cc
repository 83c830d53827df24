// follower: `wal follow` for many databases, as a service with metrics.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/log.h"
#include "base/machine.h"
#include "base/metrics.h"
#include "cli/client_command.h"
#include "cli/follower_configuration.h"
#include "cli/stop_signal.h"
#include "cli/wal_follower.h"
#include "http/http_server.h"
#include "net/cluster_binding.h"

namespace pagestore {
namespace {

constexpr Duration kRestartDelay = 2s;
constexpr Duration kStartupTimeout = 1min;
constexpr Duration kStopPollInterval = 100ms;

// Follows one database on the calling thread. Credentials belong to an event loop, so each
// database needs its own in order to use its own token.
class SupervisedFollower final : private ClientCommand {
 public:
  explicit SupervisedFollower(const FollowedDatabase& database) : database_(database) {}

  // A fenced follower is not restarted, because it would fence its successor in turn. A restart
  // that finds a successor before it opens a writer is repeated until that successor has stopped.
  void run_with_restarts() {
    std::string last_message;
    while (!is_stop_requested()) {
      const Status status = run(make_options());
      if (status) return;
      failure_counter_.Increment();
      const bool is_fenced = status.error().code == ErrorCode::kFenced && !may_await_successor_;
      if (std::exchange(last_message, status.error().message) != status.error().message) {
        log_error(
            "follower_failed",
            {{"database", database_.name}, {"error", status.error()}, {"restarts", !is_fenced}});
      }
      if (is_fenced) return;
      std::this_thread::sleep_for(kRestartDelay);
    }
  }

 private:
  void declare_arguments(ArgumentList& /*arguments*/) override {}

  // Adds the shard servers of last_route_ to the seeds. A local cluster already lists them.
  [[nodiscard]] GlobalOptions make_options() const {
    GlobalOptions options = database_.options;
    std::vector<Address>& seed_addresses = options.controller_addresses;
    if (!last_route_ || seed_addresses.empty()) return options;
    for (const ShardPlacement& shard : last_route_->shards) {
      for (const WorkerLocation& replica : shard.replicas) {
        if (std::ranges::count(seed_addresses, replica.address) == 0) {
          seed_addresses.push_back(replica.address);
        }
      }
    }
    return options;
  }

  Task<Status> run_with_client(ClientContext& context) override {
    bind_to_cluster(context.endpoint, cluster_uuid_);
    WalFollower follower(
        context.system_runtime, context.client, database_.name,
        last_route_ ? last_route_->database_id : database_.database_id, database_.source,
        [this](const WalFollower::Progress& progress) {
          streaming_gauge_.Set(progress.is_streaming ? 1 : 0);
          lag_gauge_.Set(static_cast<double>(progress.lag_bytes));
          appended_counter_.Increment(static_cast<double>(progress.appended_bytes));
        },
        identity_);
    const Status status = co_await follower.follow_source(kStartupTimeout);
    may_await_successor_ = identity_ && !follower.has_opened_writer();
    identity_ = follower.get_identity();
    if (const Database* database = follower.find_database()) {
      last_route_ = database->get_route();
    } else if (!status && !is_transient(status.error().code)) {
      last_route_.reset();  // A later database can have the name.
    }
    cluster_uuid_ = get_cluster_uuid(context.endpoint);
    co_return status;
  }

  const FollowedDatabase& database_;
  std::string cluster_uuid_;                 // A restart stays in this cluster.
  std::optional<DatabaseRoute> last_route_;  // With it, a restart needs no etcd or controller.
  std::optional<WalFollower::Identity> identity_;
  bool may_await_successor_ = false;
  const MetricLabels labels_{{"database", database_.name}};
  Gauge& streaming_gauge_ =
      get_gauge("follower_streaming", "1 while the source streams WAL to the follower", labels_);
  Gauge& lag_gauge_ = get_gauge("follower_lag_bytes",
                                "WAL that the source has announced and the log lacks", labels_);
  Counter& appended_counter_ =
      get_counter("follower_appended_bytes_total", "WAL that the log has acknowledged", labels_);
  Counter& failure_counter_ =
      get_counter("follower_failures_total", "Errors that ended the follower", labels_);
};

void answer_request(const HttpServerRequest& request, const HttpResponder& respond) {
  if (request.path != "/metrics") {
    return respond(make_error_response({ErrorCode::kNotFound, "a follower has only /metrics"}));
  }
  respond({200, "text/plain; version=0.0.4",
           format_metrics([](std::string_view name) { return name.starts_with("follower_"); })});
}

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
    raise_descriptor_limit();  // Each database has an event loop and its connections.
    ASSIGN_OR_RETURN(const auto server,
                     HttpServer::start(configuration_.metrics_host, configuration_.metrics_port,
                                       nullptr, answer_request));
    log_info("follower_started", {{"database_count", configuration_.databases.size()},
                                  {"metrics_port", server->get_port()}});
    std::vector<std::jthread> threads;
    threads.reserve(configuration_.databases.size());
    for (const FollowedDatabase& database : configuration_.databases) {
      threads.emplace_back([&database] { SupervisedFollower(database).run_with_restarts(); });
    }
    while (!is_stop_requested()) std::this_thread::sleep_for(kStopPollInterval);
    return {};
  }

 private:
  std::string path_;
  bool only_checks_config_ = false;
  FollowerConfiguration configuration_;
};

const CommandRegistration<FollowerCommand> kRegistration(
    "follower", "Append the WAL of many live PostgreSQL servers, and export metrics");

}  // namespace
}  // namespace pagestore
