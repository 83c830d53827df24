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

}  // namespace pagestore
