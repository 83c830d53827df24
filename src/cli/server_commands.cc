// controller, log-server and shard-server: one node in the foreground.
#include "cli/client_command.h"
#include "metadata/node_registration.h"
#include "node/node_host.h"
#include "security/local_registry.h"

namespace pagestore {
namespace {

constexpr double kMinIntervalSeconds = 0.01;

void require_text(ArgumentList& arguments, const std::string& value) {
  arguments.add_check([&value]() -> Status {
    if (!value.empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "the value is empty");
  });
}

Failure make_missing_credentials_error() {
  return make_error(ErrorCode::kInvalidArgument,
                    "a node needs --credentials DIR, or the key credentials. With --plaintext, or "
                    "plaintext = true, it instead serves every database to every local user");
}

void declare_controller_arguments(ArgumentList& arguments, ControllerOptions& options) {
  arguments.add_duration("--suspicion-timeout", options.suspicion_timeout,
                         "Silence after which a server loses its leaderships");
  arguments.require_minimum(kMinIntervalSeconds);
  arguments.add_duration("--shard-failover-delay", options.shard_failover_delay,
                         "Downtime after which a server's shards move");
  arguments.add_duration("--log-replacement-delay", options.log_replacement_delay,
                         "Downtime after which a server's log replicas are rebuilt elsewhere");
  arguments.add_option("--warm-replica-reads", "N", options.warm_replica_reads_per_second,
                       "Reads per second at which a shard gets a second replica; 0 for never");
  arguments.add_option("--worker-reads", "N", options.worker_reads_per_second,
                       "Reads per second that saturate one worker of a shard server");
  arguments.require_minimum(1);
  arguments.add_option("--worker-ingest-bytes", "N", options.worker_ingest_bytes_per_second,
                       "Bytes of pieces per second that saturate one worker of a shard server");
  arguments.require_minimum(1);
  arguments.add_duration("--hot-shard-delay", options.hot_shard_delay,
                         "How long a shard is hot before it is split");
  arguments.add_duration("--cold-shard-delay", options.cold_shard_delay,
                         "How long both sides of a split for load are cold before they merge");
  arguments.add_option("--max-shard-bytes", "N", options.max_shard_bytes,
                       "Stored size above which a shard is split");
  arguments.require_minimum(1);
  arguments.add_option("--load-operations", "N", options.max_load_operation_count,
                       "Concurrent automatic splits and migrations for load or size; 0 for none");
  arguments.add_option("--max-partitions", "N", options.max_partition_count,
                       "Workers of its server that one busy shard may use; at most 8 count");
  arguments.require_minimum(1);
  arguments.add_duration("--rebalance-delay", options.rebalance_delay,
                         "Time from a server's arrival, return or departure to a rebalancing");
  arguments.add_option("--rebalance-moves", "N", options.max_rebalance_move_count,
                       "Concurrent moves of replicas and leaderships in a rebalancing; 0 for none");
  arguments.add_duration("--catch-up-timeout", options.catch_up_timeout,
                         "Time after which a migration is abandoned");
  arguments.require_minimum(kMinIntervalSeconds);
  arguments.add_duration("--collection-interval", options.collection_interval,
                         "Period of retention and object collection in a changing database");
  arguments.require_minimum(kMinIntervalSeconds);
}

template <NodeRole kRole>
class ServerCommand final : public Command {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_required_option("--name", "NAME", options_.name, "Unique in the cluster");
    arguments.add_check([this] { return validate_identifier("node name", options_.name); });
    arguments.add_required_option("--data-directory", "DIR", options_.data_directory,
                                  "Created if it is missing");
    require_text(arguments, options_.data_directory);
    arguments.add_required_option("--etcd", "HOST:PORT,...", options_.etcd_endpoints,
                                  "Client endpoints of the etcd members");
    arguments.add_required_option(
        "--object-store", "LOCATION", options_.object_store_location,
        "/PATH, ./PATH, s3://BUCKET[/PREFIX] or http(s)://HOST/BUCKET[/PREFIX]");
    require_text(arguments, options_.object_store_location);
    arguments.add_option("--listen", "HOST:PORT", options_.listen_address,
                         "Worker i uses PORT + i, and /metrics the next (default 127.0.0.1:0)");
    arguments.add_check([this]() -> Status {
      RETURN_IF_ERROR(parse_listen_address(options_.listen_address));
      return {};
    });
    arguments.add_option("--advertise-host", "HOST", options_.advertised_host,
                         "The host that others connect to (default that of --listen)");
    arguments.add_flag("--plaintext", is_plaintext_,
                       "Run without credentials: every local user has the rights of a node");
    arguments.add_option("--zone", "NAME", options_.zone, "Failure domain");
    arguments.add_option("--log-format", "FORMAT", options_.log_format, "json (default) or text");
    arguments.add_option("--log-level", "LEVEL", options_.log_level,
                         "debug, info (default), warning or error");
    if (kRole == NodeRole::kController) {
      return declare_controller_arguments(arguments, options_.role_options.controller);
    }
    arguments.add_option("--workers", "N", options_.worker_count,
                         "Threads; fixed when the data directory is created");
    arguments.require_range(1, kMaxWorkerCount);
    arguments.add_option("--busy-poll-us", "N", options_.busy_poll_us,
                         "How long a busy worker polls without sleeping after an event");
    arguments.add_option("--memory-mib", "N", options_.memory_mib,
                         "Memory budget (default half of the machine's or the cgroup's)");
    arguments.require_range(kMinWorkerMemoryMib, kMaxBudgetMib);
    RoleOptions& roles = options_.role_options;
    ScrubOptions& scrub = kRole == NodeRole::kLogServer ? roles.log.scrub : roles.shard.scrub;
    arguments.add_duration("--scrub-interval", scrub.interval, "Time between two scrub passes");
    arguments.require_minimum(kMinIntervalSeconds);
    arguments.add_option("--scrub-rate-mib", "N", scrub.mib_per_second,
                         "MiB per second that each worker's scrub verifies");
    arguments.require_minimum(1);
    if (kRole == NodeRole::kLogServer) {
      arguments.add_flag("--stream-threads", options_.has_stream_threads,
                         "Stream to shards on a second thread for each worker");
      arguments.add_option("--archive-compression", "CODEC", roles.log.archive_compression,
                           "none, lz4 or zstd (default)");
    }
    if (kRole == NodeRole::kShardServer) {
      arguments.add_duration("--idle-timeout", roles.shard.idle_timeout,
                             "Time without a read or log entry after which a small shard closes");
      arguments.add_check([&timeout = roles.shard.idle_timeout]() -> Status {
        if (timeout >= 100ms) return {};
        return make_error(ErrorCode::kInvalidArgument, "the minimum is 0.1 seconds");
      });
      arguments.add_option("--disk-cache-mib", "N", options_.disk_cache_mib,
                           "Budget for cached layers (default 3/4 of the usable disk space)");
      arguments.require_range(0, kMaxBudgetMib);
      arguments.add_option("--layer-compression", "CODEC", roles.shard.storage.layer_compression,
                           "none, lz4 (default) or zstd");
      arguments.add_option("--compaction-fanout", "N", roles.shard.storage.compaction_fanout,
                           "Layers of similar size that one compaction merges");
      arguments.require_range(2, 32);
      arguments.add_flag("--copy-local-objects", roles.shard.storage.copies_local_objects,
                         "Cache layers even if the object store is on the same file system");
      arguments.add_flag("--direct-io", roles.shard.storage.uses_direct_io,
                         "Bypass the kernel's cache for layer files");
    }
  }

  [[nodiscard]] bool accepts_config_file() const override { return true; }

  Status check_usage(const GlobalOptions& options) override {
    RETURN_IF_ERROR(check_node_options(options_));
    const bool has_credentials = !options.credentials_directory.empty();
    if (is_plaintext_ && has_credentials) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--plaintext and --credentials exclude each other, as do their keys");
    }
    if (is_plaintext_ || has_credentials || !find_local_authority(options_.etcd_endpoints).empty())
      return {};
    return make_missing_credentials_error();
  }

  Status run(const GlobalOptions& options) override {
    if (!is_plaintext_) {
      ASSIGN_OR_RETURN(options_.credentials,
                       load_node_credentials(options, options_.etcd_endpoints));
      // The local cluster can have stopped since check_usage.
      if (options_.credentials == nullptr) return make_missing_credentials_error();
    }
    return run_node(options_);
  }

  // A duplicate that keeps being started would take the name during a restart of its owner.
  [[nodiscard]] bool is_configuration_error(const Error& error) const override {
    return error.code == ErrorCode::kAlreadyExists;
  }

 private:
  NodeOptions options_{.role = kRole};
  bool is_plaintext_ = false;
};

const CommandRegistration<ServerCommand<NodeRole::kController>> kControllerRegistration(
    "controller", "Run a controller in the foreground");
const CommandRegistration<ServerCommand<NodeRole::kLogServer>> kLogServerRegistration(
    "log-server", "Run a log server in the foreground");
const CommandRegistration<ServerCommand<NodeRole::kShardServer>> kShardServerRegistration(
    "shard-server", "Run a shard server in the foreground");

}  // namespace
}  // namespace pagestore
