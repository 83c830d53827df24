#pragma once

#include <absl/container/btree_set.h>

#include "controller/term_context.h"
#include "protocol/admin_messages.h"

namespace pagestore {

// The primaries that each shard server had when it failed or began to drain. Known only to the
// controller that has seen that event.
class DisplacedShards {
 public:
  explicit DisplacedShards(const TermContext& context) : context_(context) {}

  void record_primaries(const std::string& node_name);
  void forget_shard(ShardKey key);
  void forget_server(const std::string& node_name) { keys_by_server_.erase(node_name); }
  // Returns at most max_count migrations of the server's former shards to it, the busiest first,
  // and forgets those shards. Each makes the loads of its two servers more even.
  [[nodiscard]] std::vector<MigrateShardRequest> take_migrations(const std::string& node_name,
                                                                 size_t max_count);

 private:
  const TermContext& context_;
  std::map<std::string, absl::btree_set<ShardKey>> keys_by_server_;
};

}  // namespace pagestore
