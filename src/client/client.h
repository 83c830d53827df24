// The client library. A Client and everything obtained from it is used on one event loop, and is
// destroyed before its RpcEndpoint, Writers first and the Client last.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/environment.h"
#include "client/controller_call.h"
#include "client/database.h"
#include "client/route_fetcher.h"
#include "protocol/controller_messages.h"
#include "protocol/ordered_messages.h"

namespace pagestore {

struct ClientOptions {
  // Controllers, optionally followed by shard servers, which give routes while those are down.
  std::vector<Address> seed_addresses;
  // Every call ends within this time. It retries transient failures, and then returns their cause.
  Duration retry_timeout = 30s;
  // As the servers' --zone; empty if it is unknown. The leader of a log moves to its writer's zone,
  // and reads prefer a replica in the client's.
  std::string zone = get_environment_variable("PAGESTORE_ZONE");
};

class Client {
 public:
  // Binds endpoint to the first cluster that serves it.
  Client(Runtime& runtime, RpcEndpoint& endpoint, ClientOptions options);

  // request_token is set by these calls.
  Task<Result<std::unique_ptr<Database>>> create_database(CreateDatabaseRequest request);
  // Sets starts_with_import, and a source unless the request excludes one. Deletes a database that
  // does not start in time.
  Task<Result<std::unique_ptr<Database>>> create_database_for_import(CreateDatabaseRequest request);
  Task<Result<std::unique_ptr<Database>>> create_branch(CreateBranchRequest request);
  // Deletes the database of a failed import. Returns cause, extended by the outcome.
  Task<Error> cancel_import(DatabaseId database_id, Error cause);
  Task<Result<SplitShardRequest::Response>> split_shard(SplitShardRequest request);

  // With database_id, the database must have it, and the call needs no etcd.
  Task<Result<std::unique_ptr<Database>>> open_database(std::string name,
                                                        DatabaseId database_id = DatabaseId::kNone);

  // Returns the cluster's active version, as of the last reply.
  [[nodiscard]] uint32_t get_cluster_version() const;

  // Sends an idempotent request to the active controller, with retries. A controller answers
  // kTimeout after a short wait while an operation is running, so that a paused one is noticed;
  // such answers extend the retries up to operation_timeout.
  template <typename Request>
  Task<Result<typename Request::Response>> call_controller(Request request,
                                                           Duration operation_timeout = {}) {
    if constexpr (OrderedChange<Request>) {
      if (needs_sequence(request)) {
        co_return co_await send_ordered_change(std::move(request), operation_timeout);
      }
    }
    ControllerCall call(runtime_, endpoint_, peers_, seeds_,
                        {timeout_, operation_timeout, std::is_same_v<Request, GetRouteRequest>});
    co_return co_await call.run(request);
  }

 private:
  template <OrderedChange Request>
  Task<Result<typename Request::Response>> send_ordered_change(Request change,
                                                               Duration operation_timeout) {
    OrderedRequest<Request> request{std::move(change)};
    const TimePoint deadline = runtime_.get_time() + std::max(timeout_, operation_timeout);
    while (true) {
      const Duration remaining_time = deadline - runtime_.get_time();
      ControllerCall call(runtime_, endpoint_, peers_, seeds_,
                          {std::min(timeout_, remaining_time), remaining_time});
      CO_ASSIGN_OR_RETURN(auto response, co_await call.run(request));
      if (response.index() == 1) co_return std::get<1>(std::move(response));
      request.sequence = std::get<ChangeSequence>(response);
    }
  }

  std::unique_ptr<Database> make_database(DatabaseRoute route);
  Task<> announce_writer_zone(DatabaseId database_id);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  const Duration timeout_;
  const std::string zone_;
  ControllerCall::Seeds seeds_;
  PeerMonitor peers_;
  RouteFetcher route_fetcher_{runtime_, endpoint_, seeds_.addresses};
};

}  // namespace pagestore
