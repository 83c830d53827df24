#pragma once

#include <prometheus/registry.h>

#include <thread>

#include "base/metrics.h"
#include "cli/client_command.h"
#include "cli/follower_configuration.h"
#include "cli/wal_follower.h"

namespace pagestore {

// Unlike the other metrics of the process, these lose a series together with its database.
struct FollowerMetrics {
  FollowerMetrics();

  prometheus::Registry registry;
  prometheus::Family<Gauge>& streaming;
  prometheus::Family<Gauge>& lag_bytes;
  prometheus::Family<Counter>& appended_bytes;
  prometheus::Family<Counter>& failures;
};

// Follows one database on a thread of its own. Credentials belong to an event loop, so each
// database needs its own in order to use its own token. The public functions are thread-safe.
class SupervisedFollower final : private ClientCommand {
 public:
  enum class State : uint8_t { kConnecting, kStreaming, kFailing, kFenced, kStopped };

  // metrics must have no series of this database. With the identity of an ended follower, this one
  // does not fence the followers that have started after that one.
  SupervisedFollower(FollowedDatabase database, FollowerMetrics& metrics,
                     std::optional<WalFollower::Identity> identity);
  // Stops the thread, and waits for it.
  ~SupervisedFollower() override;

  [[nodiscard]] const FollowedDatabase& get_database() const { return database_; }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool has_ended() const { return state_ >= State::kFenced; }
  // Requires has_ended().
  [[nodiscard]] std::optional<WalFollower::Identity> get_identity() const { return identity_; }
  void request_stop() { stop_source_.request_stop(); }
  [[nodiscard]] bool is_stopping() const { return stop_source_.stop_requested(); }

 private:
  void declare_arguments(ArgumentList& /*arguments*/) override {}
  // Returns kFenced or kStopped.
  State run_with_restarts();
  [[nodiscard]] GlobalOptions make_options() const;
  Task<Status> run_with_client(ClientContext& context) override;
  void record_progress(const WalFollower::Progress& progress);

  const FollowedDatabase database_;
  std::string cluster_uuid_;                 // A restart stays in this cluster.
  std::optional<DatabaseRoute> last_route_;  // With it, a restart needs no etcd or controller.
  std::optional<WalFollower::Identity> identity_;
  bool may_await_successor_ = false;
  WalFollower::FormerLog former_log_;
  FollowerMetrics& metrics_;
  const MetricLabels labels_{{"database", database_.name}};
  Gauge& streaming_gauge_ = metrics_.streaming.Add(labels_);
  Gauge& lag_gauge_ = metrics_.lag_bytes.Add(labels_);
  Counter& appended_counter_ = metrics_.appended_bytes.Add(labels_);
  Counter& failure_counter_ = metrics_.failures.Add(labels_);
  std::atomic<State> state_ = State::kConnecting;
  std::stop_source stop_source_;
  std::thread thread_;
};

[[nodiscard]] std::string_view to_string(SupervisedFollower::State state);

}  // namespace pagestore
