#include "cli/branch_guard.h"

#include "protocol/origin_messages.h"

namespace pagestore {

std::optional<Error> make_branch_refusal(const Database& database,
                                         const postgres::WalCursor& cursor) {
  if (cursor.end_lsn == Lsn{} || cursor.end_lsn != database.get_route().branch_lsn) {
    return std::nullopt;
  }
  return make_error(
             ErrorCode::kConflict,
             "the database is a branch at lsn={}, which can have taken the name of another one. To "
             "append the source's later WAL to it, including what the branch has undone, pass "
             "--database-id {}, or set database-id in a follower's table",
             cursor.end_lsn, database.get_route().database_id)
      .value();
}

Task<Status> check_branch_origin(Client& client, const Database& database, Error refusal) {
  const auto origin =
      co_await client.call_controller(GetOriginRequest{database.get_route().database_id});
  if (!origin && origin.error().code != ErrorCode::kPermissionDenied)
    co_return Failure(origin.error());
  // A recovered database should get the WAL that it has lost.
  if (origin && origin->is_recovered) co_return {};
  co_return Failure(std::move(refusal));
}

}  // namespace pagestore
