// The processes of a server that keep it from stopping as idle.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "compute/files/file_tree.h"

namespace pagestore::compute {

class ServerSessions {
 public:
  enum class Activity : uint8_t { kNone, kAutovacuum, kClient };

  void record_open(const Node& node, pid_t caller_id);
  // Returns the highest kind of process that has existed since the previous call. A client is also
  // a replication connection, the worker of a subscription, or one of an extension.
  [[nodiscard]] Activity take_activity();

 private:
  absl::flat_hash_map<pid_t, Activity> processes_;
};

}  // namespace pagestore::compute
