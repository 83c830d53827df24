#include "cli/supervised_follower.h"

#include <algorithm>

#include "base/log.h"
#include "cli/stop_signal.h"
#include "net/cluster_binding.h"

namespace pagestore {
namespace {

constexpr Duration kRestartDelay = 2s;
constexpr Duration kStartupTimeout = 1min;

auto& register_family(auto builder, prometheus::Registry& registry, const std::string& name,
                      const std::string& help) {
  return builder.Name("pagestore_" + name).Help(help).Register(registry);
}

}  // namespace

FollowerMetrics::FollowerMetrics()
    : streaming(register_family(prometheus::BuildGauge(), registry, "follower_streaming",
                                "1 while the source streams WAL to the follower")),
      lag_bytes(register_family(prometheus::BuildGauge(), registry, "follower_lag_bytes",
                                "WAL that the source has announced and the log lacks")),
      appended_bytes(register_family(prometheus::BuildCounter(), registry,
                                     "follower_appended_bytes_total",
                                     "WAL that the log has acknowledged")),
      failures(register_family(prometheus::BuildCounter(), registry, "follower_failures_total",
                               "Errors that ended the follower")) {}

std::string_view to_string(SupervisedFollower::State state) {
  constexpr std::array kNames{"connecting", "streaming", "failing", "fenced", "stopped"};
  return kNames.at(static_cast<size_t>(state));
}

SupervisedFollower::SupervisedFollower(FollowedDatabase database, FollowerMetrics& metrics,
                                       std::optional<WalFollower::Identity> identity)
    : database_(std::move(database)), identity_(identity), metrics_(metrics), thread_([this] {
        const State state = run_with_restarts();
        log_retained_slot(database_.name, database_.source);
        state_ = state;
      }) {}

SupervisedFollower::~SupervisedFollower() {
  request_stop();
  thread_.join();
  metrics_.streaming.Remove(&streaming_gauge_);
  metrics_.lag_bytes.Remove(&lag_gauge_);
  metrics_.appended_bytes.Remove(&appended_counter_);
  metrics_.failures.Remove(&failure_counter_);
}

// A fenced follower is not restarted, because it would fence its successor in turn. A restart
// that finds a successor before it opens a writer is repeated until that successor has stopped.
SupervisedFollower::State SupervisedFollower::run_with_restarts() {
  std::string last_message;
  while (!is_stop_requested() && !is_stopping()) {
    const Status status = run(make_options());
    if (status) break;
    state_ = State::kFailing;
    failure_counter_.Increment();
    const bool is_fenced = status.error().code == ErrorCode::kFenced && !may_await_successor_;
    if (std::exchange(last_message, status.error().message) != status.error().message) {
      log_error(
          "follower_failed",
          {{"database", database_.name}, {"error", status.error()}, {"restarts", !is_fenced}});
      if (!is_fenced) log_retained_slot(database_.name, database_.source);
    }
    if (is_fenced) return State::kFenced;
    std::this_thread::sleep_for(kRestartDelay);
  }
  return State::kStopped;
}

// Adds the shard servers of last_route_ to the seeds. A local cluster already lists them.
GlobalOptions SupervisedFollower::make_options() const {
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

Task<Status> SupervisedFollower::run_with_client(ClientContext& context) {
  bind_to_cluster(context.endpoint, cluster_uuid_);
  // The service restarts with a table that can be older than a swap of names.
  const bool refuses_branch = database_.database_id == DatabaseId::kNone;
  WalFollower follower(context.system_runtime, context.client, database_.name,
                       last_route_ ? last_route_->database_id : database_.database_id,
                       refuses_branch, database_.source,
                       std::bind_front(&SupervisedFollower::record_progress, this), identity_);
  follower.set_former_log(former_log_);
  const Status status = co_await follower.follow_source(kStartupTimeout, stop_source_.get_token());
  may_await_successor_ = identity_ && !follower.has_opened_writer();
  identity_ = follower.get_identity();
  if (const Database* database = follower.find_database()) {
    last_route_ = database->get_route();
    if (const Lsn lsn = follower.get_acknowledged_lsn(); lsn != Lsn{})
      former_log_ = {last_route_->database_id, lsn};
  } else if (!status && !is_transient(status.error().code)) {
    last_route_.reset();  // A later import can have the name.
  }
  cluster_uuid_ = get_cluster_uuid(context.endpoint);
  co_return status;
}

void SupervisedFollower::record_progress(const WalFollower::Progress& progress) {
  state_ = progress.is_streaming ? State::kStreaming : State::kFailing;
  streaming_gauge_.Set(progress.is_streaming ? 1 : 0);
  lag_gauge_.Set(static_cast<double>(progress.lag_bytes));
  appended_counter_.Increment(static_cast<double>(progress.appended_bytes));
}

}  // namespace pagestore
