#pragma once

#include <vector>

#include "client/call.h"
#include "client/peer_monitor.h"

namespace pagestore {

// Sends a request to one seed after another, in rounds, until the active controller answers. A
// silent seed keeps its request while the next is asked.
class ControllerCall final : public Call {
 public:
  struct Seeds {
    std::vector<Address> addresses;
    size_t active_index = 0;  // Of the controller that answered last.
  };
  struct Options {
    Duration timeout{};
    // The call lasts up to this long while the controller reports that its operation is running.
    Duration operation_timeout{};
    bool is_route_request = false;  // Shard servers answer it too.
  };

  ControllerCall(Runtime& runtime, RpcEndpoint& endpoint, PeerMonitor& peers, Seeds& seeds,
                 const Options& options);

 private:
  // How much an error says about the call, in ascending order.
  enum class ErrorRank : uint8_t { kNone, kNoAnswer, kUnauthenticated, kAnswer };

  struct Attempt {
    RpcChannelPtr channel;  // Null unless it is in flight.
    TimePoint send_time;
    TimePoint expiry_time;
  };

  Result<Step> plan_step(TimePoint now) override;
  bool accept_response(size_t seed_index) override;
  void handle_failure(size_t seed_index, Error error) override;

  [[nodiscard]] std::optional<Step> poll_attempts(TimePoint now);
  [[nodiscard]] std::optional<Step> ask_next_seed(TimePoint now);
  void start_round(TimePoint start_time);
  void record_error(size_t seed_index, ErrorRank rank, Error error);

  RpcEndpoint& endpoint_;
  PeerMonitor& peers_;
  Seeds& seeds_;
  const Options options_;
  TimePoint deadline_;
  const TimePoint operation_deadline_;
  Backoff backoff_;
  std::vector<Attempt> attempts_;  // By seed index.

  TimePoint round_start_time_;
  size_t first_seed_index_ = 0;
  size_t visited_seed_count_ = 0;
  // A seed that is up has done something other than to refuse the credentials.
  bool has_other_outcome_ = false;

  Error error_{ErrorCode::kTimeout, "no controller has answered before the deadline"};
  ErrorRank error_rank_ = ErrorRank::kNone;
  size_t error_seed_index_ = 0;
  bool has_failed_ = false;
};

}  // namespace pagestore
