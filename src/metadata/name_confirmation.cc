#include "metadata/name_confirmation.h"

#include "metadata/records.h"
#include "protocol/log_messages.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kLeaderRequestDelay = 100ms;
constexpr Duration kConfirmationTimeout = 1s;

Task<Status> check_log_quorum(const WorkerContext& context, const DatabaseRoute& route) {
  const LogMember* leader = route.find_log_leader();
  if (leader == nullptr) co_return make_error(ErrorCode::kUnavailable, "the log has no leader");
  CO_RETURN_IF_ERROR(co_await context.endpoint.call(
      leader->location.address, GetLogStatusRequest{route.database_id}, kConfirmationTimeout));
  co_return {};
}

}  // namespace

Task<Status> confirm_database_name(const WorkerContext& context, DatabaseRoute route) {
  const TimePoint start_time = context.runtime.get_time();
  std::optional<Result<Stored<DatabaseRecord>>> stored;
  std::optional<Status> quorum_status;
  Signal finished(context.runtime);
  TaskGroup tasks;
  tasks.spawn(store_result(
      load_record<DatabaseRecord>(context.metadata_store, make_database_key(route.database_id)),
      stored, finished));
  if (!stored) co_await finished.wait_until(start_time + kLeaderRequestDelay);
  if (!stored || !*stored) {
    tasks.spawn(store_result(check_log_quorum(context, route), quorum_status, finished));
  }
  while (true) {
    if (stored && *stored) {
      if ((*stored)->revision != 0 && !(*stored)->record.is_deleted) co_return {};
      co_return make_error(ErrorCode::kNotLeader, "{} has only an outdated route of database '{}'",
                           context.node.name, route.name);
    }
    if (quorum_status && *quorum_status) co_return {};
    if (stored && quorum_status) break;
    if (!co_await finished.wait_until(start_time + kConfirmationTimeout)) break;
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "{} cannot confirm that database '{}' still has database_id={}: neither "
                       "etcd nor a quorum of its log answers",
                       context.node.name, route.name, route.database_id);
}

}  // namespace pagestore
