// The clients that take base backups or physical WAL from a server itself. A stock server can
// replay what they get, and then needs full-page images.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "compute/files/file_tree.h"

namespace pagestore::compute {

class StockClients {
 public:
  enum class Activity : uint8_t { kNone, kConnection, kBackup };

  StockClients(uint16_t major_version, bool is_replica);

  // Returns what the opening shows. A backup reports kBackup before its end, whatever its tool.
  Activity record_open(const Node& node, int flags, pid_t caller_id);
  // Returns true if any client has been active since the previous call.
  bool take_activity();

 private:
  enum class SenderState : uint8_t { kUnknown, kLogical, kPhysical };

  [[nodiscard]] Activity classify_open(const Node& node, pid_t caller_id);
  void check_senders();

  const bool relies_on_title_;
  absl::flat_hash_map<pid_t, SenderState> senders_;
  bool has_activity_ = false;
};

}  // namespace pagestore::compute
