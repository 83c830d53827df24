#include "node/stored_addresses.h"

#include <algorithm>

#include "metadata/cluster_version.h"

namespace pagestore {
namespace {

template <typename Record, typename Projection>
Task<Status> update_records(MetadataStore& store, const ClusterLayout& layout, std::string prefix,
                            Projection get_node) {
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot, co_await store.list(std::move(prefix)));
  for (const KeyValue& entry : snapshot.entries) {
    Result<Stored<Record>> stored = decode_record<Record>(entry);
    if (!stored) continue;  // No node can take an address from it, and its readers report it.
    NodeRecord& record = std::invoke(get_node, stored->record);
    const auto node = std::ranges::find(layout.nodes, record.name, &LocalNode::name);
    if (node == layout.nodes.end()) continue;
    std::vector<Address> addresses = node->list_worker_addresses();
    if (record.worker_addresses.empty() || record.worker_addresses == addresses) continue;
    record.worker_addresses = std::move(addresses);
    CO_RETURN_IF_ERROR(
        co_await store.commit({.conditions = {{entry.key, entry.revision}},
                               .writes = {{entry.key, encode_record(stored->record)}}}));
  }
  co_return {};
}

}  // namespace

Task<Status> update_stored_addresses(MetadataStore& store, const ClusterLayout& layout) {
  CO_RETURN_IF_ERROR(co_await adopt_cluster_version(store));
  CO_RETURN_IF_ERROR(
      co_await update_records<NodeRecord>(store, layout, kNodePrefix, std::identity{}));
  co_return co_await update_records<ServerRecord>(store, layout, kServerPrefix,
                                                  &ServerRecord::node);
}

}  // namespace pagestore
