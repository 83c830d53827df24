// One call that may need several attempts, at several servers and at the same time.
#pragma once

#include <algorithm>
#include <optional>

#include "net/rpc.h"

namespace pagestore {

struct ReadTiming;

// A derived class decides where and when the request is sent, without waiting, and `run` does it.
class Call {
 public:
  Call(const Call&) = delete;
  virtual ~Call() = default;

  // convert(Request::Response) returns a Result. Its kCorruption fails only that attempt. request
  // is encoded anew for each attempt, and must outlive the task.
  template <typename Request, typename Convert,
            typename Output = std::invoke_result_t<Convert&, typename Request::Response>>
  Task<Output> run(const Request& request, Convert convert) {
    std::optional<Output> output;
    TaskGroup attempts;
    while (!output) {
      is_woken_ = false;
      const TimePoint now = scheduler_.get_time();
      CO_ASSIGN_OR_RETURN(const Step step, plan_step(now));
      if (step.channel != nullptr) {
        attempts.spawn(receive_response(step.channel->call(request, step.timeout),
                                        step.attempt_index, convert, output));
      }
      if (!is_woken_) co_await signal_.wait_until(step.wake_time);
    }
    co_return std::move(*output);
  }

  template <typename Request, typename Response = typename Request::Response>
  Task<Result<Response>> run(const Request& request) {
    return run(request, [](Response response) { return Result<Response>(std::move(response)); });
  }

 protected:
  struct Step {
    TimePoint wake_time;            // Of the next step, unless an attempt ends earlier.
    RpcChannel* channel = nullptr;  // If set, an attempt starts on it.
    size_t attempt_index = 0;
    Duration timeout{};
  };

  explicit Call(Scheduler& scheduler) : scheduler_(scheduler), signal_(scheduler) {}

  // An error ends the call.
  virtual Result<Step> plan_step(TimePoint now) = 0;
  // Returns false to discard the response.
  virtual bool accept_response(size_t attempt_index) = 0;
  virtual void handle_failure(size_t attempt_index, Error error) = 0;
  virtual void record_timing(size_t /*attempt_index*/, const ReadTiming& /*timing*/) {}

  void wake() {
    is_woken_ = true;
    signal_.notify_all();
  }

  // Returns when to look again at an attempt that has been unanswered since send_time.
  [[nodiscard]] static TimePoint get_next_poll_time(TimePoint send_time, TimePoint now) {
    return now + std::clamp<Duration>((now - send_time) / 4, 5ms, 100ms);
  }

  Scheduler& scheduler_;

 private:
  template <typename Response, typename Convert, typename Output>
  Task<> receive_response(Future<Result<Response>> future, size_t attempt_index, Convert& convert,
                          std::optional<Output>& output) {
    Result<Response> response = co_await future;
    if constexpr (requires { response->timing; }) {
      if (response && *response->timing) record_timing(attempt_index, **response->timing);
    }
    if (output) co_return;
    if (!response) {
      handle_failure(attempt_index, std::move(response.error()));
    } else if (Output result = convert(std::move(*response));
               !result && result.error().code == ErrorCode::kCorruption) {
      handle_failure(attempt_index, std::move(result.error()));
    } else if (accept_response(attempt_index)) {
      output.emplace(std::move(result));
    }
    wake();
  }

  Signal signal_;
  bool is_woken_ = false;
};

}  // namespace pagestore
