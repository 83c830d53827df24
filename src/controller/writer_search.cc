#include "controller/writer_search.h"

namespace pagestore {

Task<Result<GetWriterStatusRequest::Response>> find_writer_connection(
    const TermContext& context, GetWriterStatusRequest request) {
  std::vector<Future<Result<GetWriterStatusRequest::Response>>> calls;
  for (const CatalogServer* server : context.catalog.get_servers(NodeRole::kLogServer)) {
    const NodeRecord& node = server->record.node;
    if (server->record.is_lost) continue;
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      calls.push_back(context.call_worker({node.name, index}, request, kMaxHandlerWait));
    }
  }
  for (auto& call : calls) {
    if (const auto status = co_await call; status && status->is_connected) co_return status;
  }
  co_return GetWriterStatusRequest::Response{};
}

Task<Status> check_log_is_idle(const TermContext& context, DatabaseId database_id, Lsn commit_lsn) {
  CO_ASSIGN_OR_RETURN(const auto writer, co_await find_writer_connection(context, {database_id}));
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await context.call_log_leader(
                                               GetLogStatusRequest{database_id},
                                               context.runtime.get_time() + kMaxHandlerWait));
  if (!writer.is_connected && log.commit_position.lsn == commit_lsn) co_return {};
  co_return make_error(
      ErrorCode::kConflict,
      "database_id={} has got a writer since lsn={}; stop it, or force the deletion", database_id,
      commit_lsn);
}

}  // namespace pagestore
