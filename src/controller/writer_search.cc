#include "controller/writer_search.h"

#include "protocol/deletion_messages.h"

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

Task<Result<uint64_t>> close_idle_log(const TermContext& context, DatabaseId database_id,
                                      Lsn commit_lsn) {
  // An outage of etcd that has already begun must not keep the log closed.
  CO_RETURN_IF_ERROR(co_await context.writer.confirm_term());
  CO_ASSIGN_OR_RETURN(const auto writer, co_await find_writer_connection(context, {database_id}));
  if (writer.is_connected) co_return make_new_writer_error(database_id, commit_lsn);
  co_return co_await context.call_log_leader(CloseIdleLogRequest{database_id, commit_lsn},
                                             context.runtime.get_time() + kMaxHandlerWait);
}

}  // namespace pagestore
