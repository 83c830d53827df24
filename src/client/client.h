// The client library. A Client and everything obtained from it is used on one event loop, and is
// destroyed before its RpcEndpoint, Writers first and the Client last.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/database.h"
#include "protocol/controller_messages.h"

namespace pagestore {

struct ClientOptions {
  // Controllers, optionally followed by shard servers, which give routes while those are down.
  std::vector<Address> seed_addresses;
  // How long a call retries transient failures before it returns the last one.
  Duration retry_timeout = 30s;
};

class Client {
 public:
  Client(Runtime& runtime, RpcEndpoint& endpoint, ClientOptions options)
      : runtime_(runtime), endpoint_(endpoint), options_(std::move(options)) {}

  // request_token is set by these calls.
  Task<Result<std::unique_ptr<Database>>> create_database(CreateDatabaseRequest request);
  Task<Result<SplitShardRequest::Response>> split_shard(SplitShardRequest request);

  Task<Result<std::unique_ptr<Database>>> open_database(std::string name);

  // Sends an idempotent request to the active controller, with retries. A controller answers
  // kTimeout after a short wait while an operation is running, so that a paused one is noticed;
  // such answers extend the retries up to operation_timeout.
  template <typename Request>
  Task<Result<typename Request::Response>> call_controller(Request request,
                                                           Duration operation_timeout = {}) {
    const TimePoint operation_deadline = runtime_.get_time() + operation_timeout;
    TimePoint deadline = runtime_.get_time() + options_.retry_timeout;
    Backoff backoff(runtime_, 5ms, 200ms);
    while (true) {
      Error error{ErrorCode::kInvalidArgument, "no controller address is configured"};
      const size_t first_index = seed_index_;
      bool has_other_answer = false;  // Than kUnauthenticated, from a seed that is up.
      for (size_t attempt = 0; attempt < options_.seed_addresses.size(); ++attempt) {
        // The last active controller first, then the others in order: controllers precede shard
        // servers, whose routes can be outdated.
        const size_t index = attempt == 0 ? first_index : attempt - (attempt <= first_index);
        const RpcChannelPtr channel = endpoint_.get_channel(options_.seed_addresses[index]);
        auto response = co_await channel->call(request, kControllerAttemptTimeout);
        if (response && !std::is_same_v<Request, GetRouteRequest>) seed_index_ = index;
        if (response || !is_transient(response.error().code)) co_return response;
        const ErrorCode code = response.error().code;
        const bool is_answer = !channel->is_closed() && code != ErrorCode::kNotLeader;
        has_other_answer |= !channel->is_closed() || code == ErrorCode::kTimeout;
        if (attempt == 0 || is_answer || code == ErrorCode::kUnauthenticated)
          error = std::move(response.error());
        if (is_answer && code == ErrorCode::kTimeout) {
          const TimePoint extended = runtime_.get_time() + options_.retry_timeout;
          deadline = std::max(deadline, std::min(extended, operation_deadline));
          backoff.reset();
          // This is the active controller, so the other seeds would only cost connections.
          if constexpr (!std::is_same_v<Request, GetRouteRequest>) break;
        }
      }
      const bool is_refused = error.code == ErrorCode::kUnauthenticated && !has_other_answer;
      if (is_refused || !is_transient(error.code) || runtime_.get_time() >= deadline)
        co_return Failure(error);
      co_await backoff.sleep();
    }
  }

 private:
  std::unique_ptr<Database> make_database(DatabaseRoute route);
  Task<Result<DatabaseRoute>> fetch_route(std::string name, DatabaseRoute::Version known_version);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  ClientOptions options_;
  size_t seed_index_ = 0;
};

}  // namespace pagestore
