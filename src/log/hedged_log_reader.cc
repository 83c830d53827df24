#include "log/hedged_log_reader.h"

namespace pagestore {
namespace {

using ReadResult = Result<ReadLogRequest::Response>;

constexpr Duration kHedgeDelay = 1s;
constexpr Duration kUndelayedDuration = 5s;

Task<> read_and_notify(ReplicaPtr replica, ReadLogRequest request,
                       std::optional<ReadResult>& result, Signal& signal) {
  result = co_await read_own_entries(std::move(replica), request);
  signal.notify_all();
}

}  // namespace

Task<ReadResult> read_own_entries(ReplicaPtr replica, ReadLogRequest request) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<LogEntryPtr> entries,
      co_await read_committed_entries(std::move(replica), request.first_index, request.max_bytes));
  ReadLogRequest::Response response;
  for (const LogEntryPtr& entry : entries) response.push_back(*entry);
  co_return response;
}

Task<ReadResult> HedgedLogReader::read_entries(ReplicaPtr replica, ReadLogRequest request) {
  if (request.first_index > replica->get_base_index()) {
    co_return co_await read_own_entries(replica, request);
  }
  LogEnvironment& environment = replica->get_environment();
  Runtime& runtime = environment.runtime;
  std::optional<ReadResult> own_result;
  Signal signal(runtime);
  TaskGroup tasks;
  tasks.spawn(read_and_notify(replica, request, own_result, signal));
  const bool is_delayed = runtime.get_time() >= undelayed_end_time_;
  if (!own_result && is_delayed) co_await signal.wait_until(runtime.get_time() + kHedgeDelay);
  request.skips_peers = true;
  for (const LogMember& peer : get_peers(*replica)) {
    if (own_result && (*own_result || own_result->error().code == ErrorCode::kLsnTooOld)) break;
    ReadResult entries = co_await environment.context.endpoint.call(
        peer.location.address, request,
        environment.get_peer_timeout(
            std::min<size_t>(request.max_bytes, environment.options.archive_object_bytes)));
    if (!entries || entries->empty()) continue;
    if (is_delayed && !own_result) undelayed_end_time_ = runtime.get_time() + kUndelayedDuration;
    co_return entries;
  }
  while (!own_result) co_await signal.wait();
  co_return std::move(*own_result);
}

}  // namespace pagestore
