#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// The connections on which this worker has heard from a writer of each database.
class WriterConnections {
 public:
  void add_connection(DatabaseId database_id, const RpcChannelPtr& channel) {
    auto& channels = channels_[database_id];
    if (!channels.empty() && channels.back().lock() == channel) return;
    std::erase_if(channels,
                  [&](const auto& other) { return !is_open(other) || other.lock() == channel; });
    channels.push_back(channel);
  }
  void remove_database(DatabaseId database_id) { channels_.erase(database_id); }

  [[nodiscard]] bool has_open_connection(DatabaseId database_id) const {
    const auto entry = channels_.find(database_id);
    return entry != channels_.end() && std::ranges::any_of(entry->second, is_open);
  }

 private:
  static bool is_open(const std::weak_ptr<RpcChannel>& reference) {
    const RpcChannelPtr channel = reference.lock();
    return channel && !channel->is_closed();
  }

  absl::flat_hash_map<DatabaseId, std::vector<std::weak_ptr<RpcChannel>>> channels_;
};

}  // namespace pagestore
