#include "admin/snapshot/log_end.h"

#include "admin/snapshot/snapshot_reader.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// Above the duration of a failover.
constexpr Duration kLeaderTimeout = 5s;
constexpr Duration kShardStatusTimeout = 2s;

// Returns 0 unless the shard of the control page has replayed min_lsn.
Task<Lsn> find_replayed_lsn(AdminSession& session, Database& database, Lsn min_lsn) {
  if (min_lsn != Lsn{} && !co_await database.get_page(postgres::kControlKey, min_lsn))
    co_return Lsn{};
  const DatabaseRoute route = database.get_route();
  const ShardInfo* owner = route.map.find_owner(postgres::kControlKey, kMaxLsn);
  const ShardPlacement* placement = owner != nullptr ? route.find_placement(owner->id) : nullptr;
  if (placement == nullptr) co_return min_lsn;
  Lsn replayed_lsn = min_lsn;
  for (const WorkerLocation& replica : placement->replicas) {
    const auto status = co_await session.endpoint.call(
        replica.address, GetShardStatusRequest{route.database_id, owner->id}, kShardStatusTimeout);
    if (status) replayed_lsn = std::max(replayed_lsn, status->position.lsn);
  }
  co_return replayed_lsn;
}

}  // namespace

Result<Lsn> LogEnd::resolve_read_lsn(Lsn target_lsn) const {
  return status ? pagestore::resolve_read_lsn(*status, target_lsn) : target_lsn;
}

Task<Result<LogEnd>> find_log_end(AdminSession& session, Database& database, Lsn min_lsn) {
  std::optional<Result<LogStatus>> reply;
  Signal reply_signal(session.runtime);
  TaskGroup request_task;
  request_task.spawn(store_result(database.get_log_status(), reply, reply_signal));
  if (!reply) co_await reply_signal.wait_until(session.runtime.get_time() + kLeaderTimeout);
  if (!reply) {
    const Lsn replayed_lsn = co_await find_replayed_lsn(session, database, min_lsn);
    const bool has_answer = reply && (*reply || !is_transient(reply->error().code));
    if (replayed_lsn != Lsn{} && !has_answer) co_return LogEnd{replayed_lsn};
  }
  while (!reply) co_await reply_signal.wait();
  CO_ASSIGN_OR_RETURN(const LogStatus status, std::move(*reply));
  co_return LogEnd{status.cursor.end_lsn, status};
}

}  // namespace pagestore
