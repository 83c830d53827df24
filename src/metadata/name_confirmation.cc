#include "metadata/name_confirmation.h"

#include "metadata/records.h"
#include "runtime/concurrency.h"

namespace pagestore {

Task<Status> confirm_database_name(const WorkerContext& context, DatabaseRoute route) {
  constexpr Duration kConfirmationTimeout = 1s;  // The client then asks another node.
  std::optional<Result<Stored<DatabaseRecord>>> stored;
  Signal finished(context.runtime);
  TaskGroup tasks;
  tasks.spawn(store_result(
      load_record<DatabaseRecord>(context.metadata_store, make_database_key(route.database_id)),
      stored, finished));
  if (!stored) co_await finished.wait_until(context.runtime.get_time() + kConfirmationTimeout);
  if (!stored || !*stored) {
    co_return make_error(ErrorCode::kUnavailable,
                         "{} cannot confirm that database '{}' still has database_id={}: {}; "
                         "to open it without etcd, state its ID, as with --database-id",
                         context.node.name, route.name, route.database_id,
                         stored ? stored->error().message : "etcd does not answer");
  }
  if ((*stored)->revision != 0 && !(*stored)->record.is_deleted &&
      (*stored)->record.name == route.name)
    co_return {};
  co_return make_error(ErrorCode::kNotLeader, "{} has only an outdated route of database '{}'",
                       context.node.name, route.name);
}

}  // namespace pagestore
