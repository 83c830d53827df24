#include "cli/branch_guard.h"

#include "protocol/origin_messages.h"

namespace pagestore {

Task<Result<std::optional<Error>>> read_branch_refusal(Client& client, const Database& database,
                                                       postgres::WalCursor cursor,
                                                       GuardedBranches branches) {
  const DatabaseId id = database.get_route().database_id;
  if (branches == GuardedBranches::kNone || cursor.end_lsn == Lsn{} ||
      cursor.end_lsn != database.get_route().branch_lsn) {
    co_return std::nullopt;
  }
  const auto origin = co_await client.call_controller(GetOriginRequest{id});
  if (origin) {
    // A recovered database should get the WAL that it has lost.
    if (origin->is_recovered ||
        (branches == GuardedBranches::kWithReusedName && !origin->may_have_reused_name)) {
      co_return std::nullopt;
    }
  } else if (origin.error().code != ErrorCode::kPermissionDenied) {
    co_return Failure(origin.error());
  }
  co_return std::optional(
      make_error(
          ErrorCode::kConflict,
          "the database is a branch at lsn={}, which can have taken the name of another one. To "
          "append the source's later WAL to it, including what the branch has undone, pass "
          "--database-id {}, or set database-id in a follower's table",
          cursor.end_lsn, id)
          .value());
}

}  // namespace pagestore
