#pragma once

#include "client/call.h"
#include "client/call_context.h"

namespace pagestore {

// Sends a request to the log's leader, and again after a transient error or a new appointment.
class LeaderCall final : public Call {
 public:
  LeaderCall(CallContext& context, TimePoint deadline)
      : Call(context.runtime),
        context_(context),
        deadline_(deadline),
        backoff_(context.runtime, 1ms, 50ms) {}

  [[nodiscard]] size_t get_attempt_count() const { return attempt_index_; }

 private:
  Result<Step> plan_step(TimePoint now) override;
  bool accept_response(size_t attempt_index) override { return attempt_index == attempt_index_; }
  void handle_failure(size_t attempt_index, Error error) override;

  CallContext& context_;
  const TimePoint deadline_;
  Backoff backoff_;
  TimePoint retry_time_ = TimePoint::min();
  std::optional<Error> error_;
  bool has_failed_ = false;

  // The last attempt.
  size_t attempt_index_ = 0;
  RpcChannelPtr channel_;  // Null once it has ended.
  Address address_;
  uint64_t epoch_ = 0;
  TimePoint send_time_;
};

}  // namespace pagestore
